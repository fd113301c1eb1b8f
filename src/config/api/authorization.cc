#include "config/api/authorization.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <vector>

#include "base/assign_or_return.h"
#include "config/api/admin_tenants.h"
#include "config/api/name_range.h"
#include "config/api/request_target.h"
#include "config/catalog/tokens.h"

namespace catena::config {
namespace {

using admin::Request;
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// These bound the leader's work and memory for one tenant's tokens. The operator may exceed them.
constexpr std::uint64_t kMaxCountPerRequest = 100;
constexpr std::uint64_t kMaxPageSize = 200;
constexpr std::uint64_t kMaxVolumeCount = 1000;
constexpr std::ptrdiff_t kMaxRevocationCount = 1000;

enum class Effect : std::uint8_t { kQuery, kChange };

struct Rule {
  Request::OperationCase operation;
  Effect effect;
  bool is_for_tenants = false;
  std::string_view fields;      // Those that a tenant may set. A field `tenant` must be its own.
  std::string_view own_volume;  // The field that names one of its volumes, if any.
  std::string_view new_name;    // The field with a name that must be in its namespace, if any.
};

constexpr auto kRules = std::to_array<Rule>({
    {Request::kGetStatus, Effect::kQuery},
    {Request::kGetSettings, Effect::kQuery},
    {Request::kListServers, Effect::kQuery},
    {Request::kListTokens, Effect::kQuery},
    {Request::kExplainVolume, Effect::kQuery},  // It names a volume's neighbors.
    {Request::kListTenants, Effect::kQuery, true},
    {Request::kListUsage, Effect::kQuery, true},
    {Request::kListCredentials, Effect::kQuery, true},
    {Request::kListTop, Effect::kQuery, true, "group sort limit tenant"},
    {Request::kListVolumes, Effect::kQuery, true,
     "tenant after_name limit unhealthy_only search label"},
    {Request::kShowVolume, Effect::kQuery, true, "name", "name"},
    {Request::kGetWritePosition, Effect::kQuery, true, "name", "name"},
    {Request::kCreateVolume, Effect::kChange, true,
     "name size_bytes count tenant read_only request_id deletion_protection labels", "", "name"},
    {Request::kUpdateVolume, Effect::kChange, true,
     "name size_bytes read_only reconnect_clients deletion_protection labels remove_labels",
     "name"},
    {Request::kRenameVolume, Effect::kChange, true, "name new_name", "name", "new_name"},
    {Request::kDeleteVolume, Effect::kChange, true, "name force count", "name"},
    {Request::kAttachVolume, Effect::kChange, true, "name gateway volume_id", "name"},
    {Request::kHandOverVolume, Effect::kChange, true, "name gateway volume_id", "name"},
    {Request::kListSnapshots, Effect::kQuery, true, "name", "name"},
    {Request::kCreateSnapshot, Effect::kChange, true, "name snapshot request_id", "name"},
    {Request::kDeleteSnapshot, Effect::kChange, true, "name snapshot snapshot_id", "name"},
    {Request::kRevertSnapshot, Effect::kChange, true, "name snapshot snapshot_id force", "name"},
    {Request::kCloneVolume, Effect::kChange, true,
     "name snapshot snapshot_id new_name count tenant size_bytes read_only request_id", "name",
     "new_name"},
    {Request::kFlattenVolume, Effect::kChange, true, "name", "name"},
    {Request::kAddCredential, Effect::kChange, true, "tenant identity pre_shared_key", "",
     "identity"},
    {Request::kRevokeCredential, Effect::kChange, true, "identity force"},
});

// The fields that a tenant sees, by message. "*" is for a message whose source is limited to the
// tenant, and that cannot refer to another.
constexpr auto kVisibleFields = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"Response",
     "empty created deleted volume volume_list write_position handover tenant tenant_list "
     "credential_list usage_list top_list snapshot snapshot_list reverted"},
    {"Empty", ""},
    {"CreateVolumeResponse", "created_count warning"},
    {"DeleteVolumeResponse", "deleted_count"},
    {"VolumeList", "volumes next_after_name"},
    {"VolumeInfo",
     "name id tenant size_bytes pending_size_bytes used_bytes epoch lost_ranges health copy_count "
     "read_only iops_limit bandwidth_limit burst_seconds data_loss attached_gateways owner "
     "deletion_protection labels warning io_problem flattening snapshot_count snapshot_bytes"},
    {"SnapshotList", "snapshots warning"},
    {"SnapshotInfo", "*"},
    {"RevertSnapshotResponse", "*"},
    {"ByteRange", "*"},
    {"OwnerInfo", "*"},
    {"WritePosition", "*"},
    {"HandoverInfo", "*"},
    {"TenantList", "tenants"},
    {"TenantInfo", "*"},
    {"CredentialList", "credentials"},
    {"CredentialInfo", "*"},
    {"UsageList", "tenants"},
    {"TenantUsage", "*"},
    {"TopList", "entries"},
    {"Entry", "name owner io"},
    {"IoStatistics", "*"},
});

bool is_listed(std::string_view list, const std::string& name) {
  const auto names = absl::StrSplit(absl::string_view(list.data(), list.size()), ' ');
  return list == "*" || std::find(names.begin(), names.end(), name) != names.end();
}

std::vector<const FieldDescriptor*> list_set_fields(const Message& message) {
  std::vector<const FieldDescriptor*> fields;
  message.GetReflection()->ListFields(message, &fields);
  return fields;
}

const FieldDescriptor* find_field(const Message& message, std::string_view name) {
  return message.GetDescriptor()->FindFieldByName(std::string(name));
}

std::string get_text(const Message& message, std::string_view name) {
  const FieldDescriptor* field = find_field(message, name);
  return field == nullptr ? "" : message.GetReflection()->GetString(message, field);
}

std::uint64_t get_count(const Message& message) {
  const FieldDescriptor* field = find_field(message, "count");
  return field == nullptr ? 0 : message.GetReflection()->GetUInt64(message, field);
}

const FieldDescriptor* get_operation_field(const Request& request) {
  return Request::descriptor()->FindFieldByNumber(request.operation_case());
}

const Message& get_operation(const Request& request) {
  return Request::GetReflection()->GetMessage(request, get_operation_field(request));
}

const Rule* find_rule(const Request& request) {
  const auto* rule = std::ranges::find(kRules, request.operation_case(), &Rule::operation);
  return rule == kRules.end() ? nullptr : rule;
}

// Gives another tenant's volume and a nonexistent one the same error, at the same step. A missing
// volume of the tenant's namespace is left to the operation, which may be a repetition.
template <typename Records>
Status check_own_volume(const Records& records, const std::string& name,
                        const std::string& tenant) {
  const Result<VolumeId> id = find_volume_id(records.get_volume_names(), name);
  if (id ? records.find_volume(*id)->volume().spec().tenant() == tenant
         : is_in_namespace(name, tenant)) {
    return {};
  }
  return std::unexpected(find_volume_id({}, name).error());
}

Status check_namespace(const std::string& name, const std::string& tenant) {
  if (!is_in_namespace(name, tenant)) {
    return make_error(ErrorCode::kPermissionDenied,
                      "a token of tenant '{0}' needs a name that starts with '{0}.', not {1}",
                      tenant, quote_text(name));
  }
  return {};
}

Status limit_to_tenant(const Rule& rule, const admin::TokenInfo& token, Message& operation) {
  for (const FieldDescriptor* field : list_set_fields(operation)) {
    if (!is_listed(rule.fields, field->name())) {
      return make_error(ErrorCode::kPermissionDenied, "token {} may not set {}",
                        quote_text(token.name()), field->name());
    }
  }
  if (const FieldDescriptor* field = find_field(operation, "tenant")) {
    if (const std::string tenant = get_text(operation, "tenant");
        !tenant.empty() && tenant != token.tenant()) {
      return make_error(ErrorCode::kPermissionDenied, "token {} is limited to tenant {}",
                        quote_text(token.name()), quote_text(token.tenant()));
    }
    operation.GetReflection()->SetString(&operation, field, token.tenant());
  }
  if (get_count(operation) > kMaxCountPerRequest) {
    return make_error(ErrorCode::kInvalidArgument, "count={} exceeds a tenant's limit of {}",
                      get_count(operation), kMaxCountPerRequest);
  }
  return rule.new_name.empty()
             ? Status()
             : check_namespace(get_text(operation, rule.new_name), token.tenant());
}

Status check_volume_targets(const Catalog& catalog, const Rule& rule, const Request& request,
                            const std::string& tenant) {
  const std::string name = get_text(get_operation(request), rule.own_volume);
  const std::uint64_t count = find_request_target(request).value_or(RequestTarget()).count;
  if (count == 0) {
    return check_own_volume(catalog, name, tenant);
  }
  CATENA_RETURN_IF_ERROR(check_namespace(name, tenant));
  for (const VolumeId id : list_target_volumes(catalog, {.name = name, .count = count})) {
    CATENA_RETURN_IF_ERROR(
        check_own_volume(catalog, catalog.get_volume(id).volume().spec().name(), tenant));
  }
  return {};
}

Status check_tenant_limits(const Catalog& catalog, const Rule& rule, const Request& request,
                           const TenantState& tenant) {
  const std::string& name = tenant.record.name();
  if (request.has_add_credential()) {
    if (std::ranges::count_if(catalog.get_revocations(), [&](const auto& entry) {
          return entry.second.tenant() == name;
        }) >= kMaxRevocationCount) {
      return make_error(ErrorCode::kNoSpace,
                        "tenant {} has revoked {} credentials, so only the operator can add more",
                        quote_text(name), kMaxRevocationCount);
    }
  } else if (!rule.new_name.empty() && !request.has_rename_volume()) {
    // The volumes of an interrupted attempt count only once.
    const Message& operation = get_operation(request);
    const RequestTarget names{.name = get_text(operation, rule.new_name),
                              .count = get_count(operation)};
    if (tenant.volume_count + std::max<std::uint64_t>(names.count, 1) >
        kMaxVolumeCount + list_target_volumes(catalog, names).size()) {
      return make_error(ErrorCode::kNoSpace,
                        "tenant {} has volume_count={}, and only the operator can exceed {}",
                        quote_text(name), tenant.volume_count, kMaxVolumeCount);
    }
  }
  return {};
}

void filter_message(Message& message) {
  const auto* visible = std::ranges::find(kVisibleFields, message.GetDescriptor()->name(),
                                          [](const auto& entry) { return entry.first; });
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  for (const FieldDescriptor* field : list_set_fields(message)) {
    if (visible == kVisibleFields.end() || !is_listed(visible->second, field->name())) {
      reflection.ClearField(&message, field);
    } else if (field->message_type() != nullptr && !field->is_repeated()) {
      filter_message(*reflection.MutableMessage(&message, field));
    } else if (field->message_type() != nullptr && !field->is_map()) {
      for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
        filter_message(*reflection.MutableRepeatedMessage(&message, field, index));
      }
    }
  }
}

// Replaces only whole words, so a quoted name stays as it is.
std::string hide_server_ids(const std::string& message) {
  std::vector<std::string> words = absl::StrSplit(message, ' ');
  for (std::string& word : words) {
    const std::size_t size = word.find_last_not_of(",;:.") + 1;
    if (const Result<NodeId> node = parse_node_id(word.substr(0, size));
        node && get_role(*node) == Role::kStorage) {
      word.replace(0, size, "a server");
    }
  }
  return absl::StrJoin(words, " ");
}

Result<Request> authorize_request(const MetadataState& committed, const admin::TokenInfo& token,
                                  Request request) {
  const bool is_tenant = !token.tenant().empty();
  if (!is_tenant && !token.read_only()) {
    return request;
  }
  const Rule* rule = find_rule(request);
  if (rule == nullptr || (token.read_only() && rule->effect != Effect::kQuery) ||
      (is_tenant && !rule->is_for_tenants)) {
    const FieldDescriptor* field = get_operation_field(request);
    return make_error(ErrorCode::kPermissionDenied, "token {} may not use the operation {}",
                      quote_text(token.name()), field == nullptr ? "" : field->name());
  }
  if (!is_tenant) {
    return request;
  }
  Message& operation =
      *Request::GetReflection()->MutableMessage(&request, get_operation_field(request));
  CATENA_RETURN_IF_ERROR(limit_to_tenant(*rule, token, operation));
  if (rule->effect == Effect::kQuery && !rule->own_volume.empty()) {
    CATENA_RETURN_IF_ERROR(
        check_own_volume(committed, get_text(operation, rule->own_volume), token.tenant()));
  }
  if (const std::uint64_t limit = request.list_volumes().limit();
      request.has_list_volumes() && (limit == 0 || limit > kMaxPageSize)) {
    request.mutable_list_volumes()->set_limit(kMaxPageSize);
  }
  return request;
}

}  // namespace

void run_authorized_request(const MetadataState& committed, bool is_store_current,
                            const Request& request, AdminCallback callback,
                            absl::FunctionRef<void(const Request&, AdminCallback)> run) {
  if (request.token_sha256().empty()) {
    run(request, std::move(callback));
    return;
  }
  const admin::TokenInfo* token = find_token(committed.get_tokens(), request.token_sha256());
  const Result<Request> authorized =
      token == nullptr ? make_error(ErrorCode::kPermissionDenied, "the token is unknown or revoked")
      : !is_store_current ? make_error(ErrorCode::kUnavailable,
                                       "the config store may be outdated and lack a revocation, so "
                                       "it needs the admin token")
                          : authorize_request(committed, *token, request);
  if (!authorized) {
    callback(std::unexpected(authorized.error()));
  } else if (token->tenant().empty()) {
    run(*authorized, std::move(callback));
  } else {
    run(*authorized, [callback = std::move(callback)](AdminResult result) mutable {
      if (result) {
        filter_message(*result);
      } else {
        result.error().message = hide_server_ids(result.error().message);
      }
      callback(std::move(result));
    });
  }
}

Status check_tenant_scope(const Catalog& catalog, const Request& request) {
  if (request.token_sha256().empty()) {
    return {};
  }
  // Its revocation, or the deletion of its tenant, may be on the way to the store.
  const admin::TokenInfo* token = find_token(catalog.get_tokens(), request.token_sha256());
  if (token == nullptr) {
    return make_error(ErrorCode::kPermissionDenied, "the token is revoked");
  }
  const std::string& tenant = token->tenant();
  if (tenant.empty()) {
    return {};
  }
  const Rule& rule = *find_rule(request);
  if (!rule.own_volume.empty()) {
    CATENA_RETURN_IF_ERROR(check_volume_targets(catalog, rule, request, tenant));
  }
  if (request.has_revoke_credential()) {
    CATENA_RETURN_IF_ERROR(
        check_own_credential(catalog, request.revoke_credential().identity(), tenant));
  }
  return check_tenant_limits(catalog, rule, request, catalog.get_tenants().at(tenant));
}

}  // namespace catena::config
