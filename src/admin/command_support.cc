#include "admin/command_support.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <utility>

#include "admin/attempt_history.h"
#include "base/assign_or_return.h"
#include "base/units.h"

namespace catena {
namespace {

Result<std::uint64_t> parse_count(std::string_view text) {
  if (std::uint64_t count = 0; absl::SimpleAtoi(std::string(text), &count)) {
    return count;
  }
  return make_error(ErrorCode::kInvalidArgument, "\"{}\" is not a non-negative integer", text);
}

}  // namespace

void CommandContext::report(const admin::Response& response, const std::string& text) const {
  is_json ? print_json(convert_selected_field(response)) : fmt::print("{}\n", text);
}

AdminCommand::AdminCommand(CLI::App& parent, const std::string& name,
                           const std::string& description)
    : app(*parent.add_subcommand(name, description)) {
  app.add_flag("--json")->description("Print JSON");
}

void AdminCommand::set_printer(Printer print, Duration timeout) const {
  set_action([print = std::move(print), timeout](const CommandContext& context,
                                                 admin::Request& parsed) -> Status {
    CATENA_ASSIGN_OR_RETURN(const admin::Response response, context.client.read(parsed, timeout));
    if (context.is_json) {
      print_json(convert_selected_field(response));
    } else {
      print(parsed, response);
    }
    return {};
  });
}

void AdminCommand::set_action(
    std::function<Status(const CommandContext&, admin::Request&)> action) const {
  set_cluster_action(
      app, [command = *this, action = std::move(action)](const ClusterConfig& cluster) -> Status {
        CATENA_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(cluster));
        Status status =
            action({client, command.app.count("--json") > 0, cluster}, *command.request);
        if (!status && client.has_made_change() && !may_have_effect(status.error())) {
          return std::unexpected(make_outcome_unknown(status.error()));
        }
        if (const std::optional<Staleness>& staleness = client.get_staleness();
            staleness && !is_retryable(status)) {
          throw StaleAnswerError(fmt::format("{}this answer may be out of date: {}",
                                             status ? "" : status.error().message + ", but ",
                                             staleness->reason));
        }
        return status;
      });
}

void AdminCommand::add_argument(const std::string& name, std::string* value,
                                const std::string& description) const {
  app.add_option(name, *value, description)->required();
}

CLI::Option* AdminCommand::add_size_option(const std::string& name, Setter set_value,
                                           const std::string& description) const {
  const auto parse = name.contains("bandwidth") ? parse_rate : parse_size;
  return add_parsed_option(app, name, parse, std::move(set_value), description)->type_name("SIZE");
}

CLI::Option* AdminCommand::add_count_option(const std::string& name, Setter set_value,
                                            const std::string& description) const {
  return add_parsed_option(app, name, parse_count, std::move(set_value), description)
      ->type_name("N");
}

void print_json(const Json& value) { fmt::print("{}\n", format_json(value, 2)); }

void JsonListPrinter::add_element(const google::protobuf::Message& message) {
  text_ += text_.empty() ? "\n" : ",\n";
  text_ += format_json(convert_to_json(message));
}

void JsonListPrinter::print() const { fmt::print("[{}{}]\n", text_, text_.empty() ? "" : "\n"); }

void print_table(const std::vector<TableRow>& rows) {
  std::vector<std::size_t> widths;
  for (const TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  for (const TableRow& row : rows) {
    std::string line;
    for (std::size_t column = 0; column < row.size(); ++column) {
      line += fmt::format("{:{}}", row[column], widths[column] + 2);
    }
    absl::StripTrailingAsciiWhitespace(&line);
    std::ranges::replace_if(line, absl::ascii_iscntrl, '?');
    fmt::print("{}\n", line);
  }
}

void print_warning(const std::string& warning) {
  if (!warning.empty()) {
    fmt::print(stderr, "warning: {}\n", warning);
  }
}

std::string format_count(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string join_names(const google::protobuf::RepeatedPtrField<std::string>& names) {
  return names.empty() ? "-" : absl::StrJoin(names, ", ");
}

}  // namespace catena
