#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <arpa/inet.h>

#include <algorithm>

#include "base/assign_or_return.h"
#include "base/host_and_port.h"
#include "base/units.h"
#include "settings/schema.h"

namespace catena {
namespace {

constexpr std::size_t kMaxNameLength = 253;

bool is_valid_name(const std::string& text) {
  return !text.empty() && text.size() <= kMaxNameLength && absl::ascii_isalnum(text.front()) &&
         std::ranges::all_of(text, [](char character) {
           return absl::ascii_isalnum(character) || std::string_view("._-").contains(character);
         });
}

bool is_ipv6_address(const std::string& text) {
  in6_addr address{};
  return inet_pton(AF_INET6, text.c_str(), &address) == 1;
}

bool is_valid_host(const std::string& text) {
  if (text.find_first_not_of("0123456789.") == std::string::npos) {
    in_addr address{};
    return inet_pton(AF_INET, text.c_str(), &address) == 1;
  }
  return is_valid_name(text) || is_ipv6_address(text);
}

bool is_valid_address(const std::string& text) {
  const Result<HostAndPort> address = parse_host_and_port(text);
  if (!address || address->port == 0) {
    return false;
  }
  return text.starts_with('[') ? is_ipv6_address(address->host)
                               : !address->host.contains(':') && is_valid_host(address->host);
}

Status make_value_error(const std::string& text, std::string_view expected) {
  return make_error(ErrorCode::kInvalidArgument, "invalid value '{}': expected {}", text, expected);
}

Binding bind_checked_string(std::string& value, bool (*is_valid)(const std::string&),
                            const char* expected) {
  return {.parse = [&value, is_valid, expected](const std::string& text) -> Status {
            value = std::string(absl::StripAsciiWhitespace(text));
            return value.empty() || is_valid(value) ? Status{} : make_value_error(text, expected);
          },
          .format = [&value] { return value; }};
}

}  // namespace

Binding bind_string(std::string& value) {
  return bind_checked_string(value, [](const std::string&) { return true; }, "");
}

Binding bind_name(std::string& value) {
  return bind_checked_string(value, is_valid_name,
                             "a letter or digit followed by letters, digits, '.', '_' or '-'");
}

Binding bind_host(std::string& value) {
  return bind_checked_string(value, is_valid_host, "an IP address or a host name, without a port");
}

Binding bind_address(std::string& value) {
  return bind_checked_string(value, is_valid_address, "host:port or [IPv6]:port");
}

Binding bind_path(std::filesystem::path& value) {
  return {.type = ValueType::kPath,
          .parse = [&value](const std::string& text) -> Status {
            value = text;
            return {};
          },
          .format = [&value] { return value.string(); }};
}

Binding bind_boolean(bool& value) {
  return {.type = ValueType::kBoolean,
          .parse =
              [&value](const std::string& text) {
                return absl::SimpleAtob(text, &value) ? Status{}
                                                      : make_value_error(text, "true or false");
              },
          .format = [&value] { return std::string(value ? "true" : ""); }};
}

Binding bind_boolean(std::optional<bool>& value) {
  return {
      .type = ValueType::kBoolean,
      .parse =
          [&value](const std::string& text) { return bind_boolean(value.emplace()).parse(text); },
      .format = [&value] { return value ? fmt::to_string(*value) : ""; }};
}

Binding bind_integer(std::uint32_t& value, std::uint32_t minimum, std::uint32_t maximum) {
  return {.type = ValueType::kInteger,
          .parse = [&value, minimum, maximum](const std::string& text) -> Status {
            if (!absl::SimpleAtoi(text, &value) || value < minimum || value > maximum) {
              return make_value_error(text,
                                      fmt::format("an integer from {} to {}", minimum, maximum));
            }
            return {};
          },
          .format = [&value] { return value == 0 ? "" : std::to_string(value); }};
}

Binding bind_size(std::uint64_t& value) {
  return {.parse = [&value](const std::string& text) -> Status {
            CATENA_ASSIGN_OR_RETURN(value, parse_size(text));
            return {};
          },
          .format = [&value] { return value == 0 ? "" : format_exact_size(value); }};
}

Binding bind_duration(Duration& value, Duration minimum, Duration maximum) {
  return {.parse = [&value, minimum, maximum](const std::string& text) -> Status {
            CATENA_ASSIGN_OR_RETURN(value, parse_duration(text));
            if (value < minimum || value > maximum) {
              return make_value_error(
                  text, fmt::format("a duration from {} to {}", format_duration(minimum),
                                    format_duration(maximum)));
            }
            return {};
          },
          .format = [&value] { return format_duration(value); }};
}

Binding bind_cluster_id(std::uint64_t& value) {
  return {.parse = [&value](const std::string& text) -> Status {
            if (text.size() != 2 * sizeof(value) || !absl::SimpleHexAtoi(text, &value)) {
              return make_value_error(text, "16 hexadecimal digits");
            }
            return {};
          },
          .format = [&value] { return fmt::format("{:016x}", value); }};
}

Binding bind_node_id(NodeId& value) {
  return {.parse = [&value](const std::string& text) -> Status {
            CATENA_ASSIGN_OR_RETURN(value, parse_node_id(text));
            return {};
          },
          .format = [&value] { return format_node_id(value); }};
}

}  // namespace catena
