#include "base/ids.h"

#include <absl/strings/numbers.h>

#include <array>

#include "base/truncate_text.h"

namespace catena {
namespace {

constexpr std::size_t kMaxQuotedSize = 64;
constexpr std::array<std::string_view, 5> kRoleNames = {"none", "storage", "gateway", "config",
                                                        "operator"};

}  // namespace

std::string format_node_id(NodeId node) {
  const std::size_t role_index = std::to_underlying(get_role(node));
  return fmt::format("{}-{}", role_index < kRoleNames.size() ? kRoleNames[role_index] : "invalid",
                     get_number(node));
}

Result<NodeId> parse_node_id(std::string_view name) {
  std::uint32_t number = 0;
  if (absl::SimpleAtoi(std::string(name.substr(name.rfind('-') + 1)), &number) &&
      number <= kMaxNodeNumber) {
    for (const Role role : {Role::kStorage, Role::kGateway, Role::kConfig, Role::kOperator}) {
      if (const NodeId node = make_node_id(role, number); format_node_id(node) == name) {
        return node;
      }
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid node id '{}': expected storage-N, gateway-N or config-N",
                    truncate_text(name, kMaxQuotedSize));
}

}  // namespace catena
