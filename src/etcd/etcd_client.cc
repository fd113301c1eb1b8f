#include "etcd/etcd_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <google/protobuf/unknown_field_set.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/assign_or_return.h"

namespace catena {
namespace {

using Json = nlohmann::json;

constexpr Duration kMembershipTimeout = 2s;
constexpr Duration kPeerTimeout = 1s;
constexpr unsigned kHttpOk = 200;
constexpr unsigned kHttpNoContent = 204;

// The gateway omits a field that has its default value, so a missing field is not an error.
const Json& get_field(const Json& object, const char* name) {
  static const Json kAbsent;
  const auto found = object.find(name);
  return found == object.end() ? kAbsent : *found;
}

std::string get_string(const Json& object, const char* name) {
  const Json& field = get_field(object, name);
  return field.is_string() ? field.get<std::string>() : std::string();
}

std::string get_bytes(const Json& object, const char* name) {
  std::string bytes;
  return absl::Base64Unescape(get_string(object, name), &bytes) ? bytes : std::string();
}

// The gateway writes 64-bit integers as strings, and the peer interface as numbers.
std::uint64_t get_integer(const Json& object, const char* name) {
  if (const Json& field = get_field(object, name); field.is_number_unsigned()) {
    return field.get<std::uint64_t>();
  }
  std::uint64_t value = 0;
  return absl::SimpleAtoi(get_string(object, name), &value) ? value : 0;
}

std::uint64_t parse_member_id(const std::string& hexadecimal) {
  std::uint64_t id = 0;
  return absl::SimpleHexAtoi(hexadecimal, &id) ? id : 0;
}

Revision get_revision(const Json& response) {
  return get_integer(get_field(response, "header"), "revision");
}

Result<Json> parse_response(const Result<std::string>& text) {
  if (!text) {
    return std::unexpected(text.error());
  }
  Json response = Json::parse(*text, nullptr, /*allow_exceptions=*/false);
  if (!response.is_structured()) {
    return make_error(ErrorCode::kTimeout, "etcd sent a response that is not JSON: {:.80}", *text);
  }
  return response;
}

EtcdEntry parse_entry(const Json& entry) {
  return {get_bytes(entry, "key"), get_bytes(entry, "value"), get_integer(entry, "mod_revision")};
}

EtcdRange parse_range(const Json& response) {
  EtcdRange range{get_revision(response), {}, get_field(response, "more") == true};
  for (const Json& entry : get_field(response, "kvs")) {
    range.entries.push_back(parse_entry(entry));
  }
  return range;
}

std::vector<EtcdMember> parse_members(const Json& list, const char* id_field) {
  std::vector<EtcdMember> members;
  for (const Json& member : list) {
    const Json& urls = get_field(member, "peerURLs");
    members.push_back({get_integer(member, id_field), get_string(member, "name"),
                       urls.is_array() && !urls.empty() ? urls.front().get<std::string>() : "",
                       !get_field(member, "clientURLs").empty(),
                       get_field(member, "isLearner") == true});
  }
  return members;
}

Json encode_condition(const EtcdCondition& condition) {
  Json comparison{{"key", absl::Base64Escape(condition.key)}};
  if (condition.value) {
    comparison["target"] = "VALUE";
    comparison["value"] = absl::Base64Escape(*condition.value);
  } else {
    comparison["target"] = "MOD";
    comparison["mod_revision"] = std::to_string(condition.mod_revision);
  }
  return comparison;
}

Json encode_write(const EtcdWrite& write) {
  const bool is_put = write.deletion_end.empty();
  Json operation;
  Json& request = operation[is_put ? "request_put" : "request_delete_range"];
  request["key"] = absl::Base64Escape(write.key);
  request[is_put ? "value" : "range_end"] =
      absl::Base64Escape(is_put ? write.value : write.deletion_end);
  return operation;
}

// Returns the events of one line of a watch stream.
Result<std::vector<EtcdEntry>> parse_watch_line(const std::string& line, Revision start_revision) {
  CATENA_ASSIGN_OR_RETURN(const Json message, parse_response(line));
  const Json& result = get_field(message, "result");
  if (get_integer(result, "compact_revision") != 0 ||
      (get_field(result, "created") == true && get_revision(result) + 1 < start_revision)) {
    return make_error(ErrorCode::kFailedPrecondition, "etcd cannot watch from revision {}: {:.200}",
                      start_revision, line);
  }
  if (result.is_null() || get_field(result, "canceled") == true) {
    return make_error(ErrorCode::kUnavailable, "etcd ended the watch: {:.200}", line);
  }
  std::vector<EtcdEntry> events;
  for (const Json& event : get_field(result, "events")) {
    events.push_back(parse_entry(get_field(event, "kv")));
  }
  return events;
}

// Returns the Raft message with which a leader ends a handover: MsgTimeoutNow.
std::string encode_campaign_order(const RaftStatus& status) {
  constexpr std::uint64_t kTimeoutNowType = 14;
  google::protobuf::UnknownFieldSet fields;
  // The fields 1 to 4 are the type, the recipient, the sender and the term.
  for (const auto value : {kTimeoutNowType, status.member_id, status.leader_id, status.term}) {
    fields.AddVarint(fields.field_count() + 1, value);
  }
  std::string message;
  fields.SerializeToString(&message);
  return message;
}

Status discard_value(const Result<std::string>& result) {
  return result ? Status() : std::unexpected(result.error());
}

}  // namespace

TlsFiles get_tls_files(const NodeConfig& config) {
  return {config.credentials.ca_file, config.credentials.certificate_file,
          config.credentials.private_key_file};
}

Result<EtcdClient> EtcdClient::create(const NodeConfig& config) {
  CATENA_ASSIGN_OR_RETURN(HttpClient http,
                          HttpClient::create(get_tls_files(config), config.source_host));
  std::vector<std::string> addresses;
  addresses.reserve(config.config_replicas.size());
  for (const ConfigReplica& replica : config.config_replicas) {
    addresses.push_back(replica.etcd_client_address);
  }
  EtcdClient client(std::move(http), std::move(addresses));
  client.select_member(config.get_own_replica().etcd_client_address);
  return client;
}

EtcdClient::EtcdClient(HttpClient http, std::vector<std::string> addresses)
    : http_(std::move(http)), addresses_(std::move(addresses)) {}

void EtcdClient::select_member(const std::string& client_address) {
  std::ranges::rotate(addresses_, std::ranges::find(addresses_, client_address));
}

void EtcdClient::select_next_member() { std::ranges::rotate(addresses_, addresses_.begin() + 1); }

Result<std::string> EtcdClient::post(const std::string& path, std::string body, Duration timeout,
                                     const HttpClient::BodyHandler& body_handler) {
  // The header makes a member without a Raft leader fail at once instead of waiting for one.
  const HttpRequest request{"POST", path, {{"grpc-metadata-hasleader", "true"}}, std::move(body)};
  const std::string address = addresses_.front();
  Result<HttpResponse> response = http_.send(address, request, timeout, body_handler);
  if (response && response->status == kHttpOk) {
    return std::move(response->body);
  }
  select_next_member();
  if (!response) {
    return make_error(response.error().code, "etcd: {}", response.error().message);
  }
  return make_error(ErrorCode::kTimeout, "etcd: {} answered {} with status {}: {}", address, path,
                    response->status, get_etcd_error_text(response->body));
}

std::string get_etcd_error_text(const std::string& body) {
  const Json error = Json::parse(body, nullptr, false);
  const std::string message = get_string(error, "message");
  return message.empty() ? get_string(error, "error") : message;
}

Result<EtcdRange> EtcdClient::read_range(const std::string& begin, const std::string& end,
                                         Revision revision, std::size_t limit, Duration timeout) {
  const Json request{{"key", absl::Base64Escape(begin)},
                     {"range_end", absl::Base64Escape(end)},
                     {"revision", revision},
                     {"limit", limit}};
  CATENA_ASSIGN_OR_RETURN(const Json response,
                          parse_response(post("/v3/kv/range", request.dump(), timeout)));
  return parse_range(response);
}

Result<std::string> EtcdClient::read_local_value(const std::string& key, Revision revision,
                                                 Duration timeout) {
  const Json request{
      {"key", absl::Base64Escape(key)}, {"revision", revision}, {"serializable", true}};
  CATENA_ASSIGN_OR_RETURN(const Json response,
                          parse_response(post("/v3/kv/range", request.dump(), timeout)));
  return parse_range(response).get_first_value();
}

Result<std::string> EtcdClient::transact(const EtcdCondition& condition,
                                         const std::vector<EtcdWrite>& writes, Duration timeout) {
  Json read;
  read["request_range"]["key"] = absl::Base64Escape(condition.key);
  Json request;
  request["compare"].push_back(encode_condition(condition));
  for (const EtcdWrite& write : writes) {
    request["success"].push_back(encode_write(write));
  }
  request["success"].push_back(read);
  request["failure"].push_back(read);
  CATENA_ASSIGN_OR_RETURN(const Json response,
                          parse_response(post("/v3/kv/txn", request.dump(), timeout)));
  const Json& results = get_field(response, "responses");
  if (results.empty()) {
    return make_error(ErrorCode::kTimeout, "etcd answered a transaction without a result");
  }
  return parse_range(get_field(results.back(), "response_range")).get_first_value();
}

Status EtcdClient::watch(const std::string& begin, const std::string& end, Revision start_revision,
                         Duration timeout, const EventHandler& handler) {
  Json request;
  request["create_request"] = {{"key", absl::Base64Escape(begin)},
                               {"range_end", absl::Base64Escape(end)},
                               {"filters", Json::array({"NODELETE"})},
                               {"start_revision", start_revision}};
  Status status = make_error(ErrorCode::kUnavailable, "etcd closed the watch");
  std::string line;
  const auto handle_data = [&](std::string_view data) {
    for (auto size = data.find('\n'); size != std::string_view::npos; size = data.find('\n')) {
      auto events = parse_watch_line(line.append(data.substr(0, size)), start_revision);
      line.clear();
      data.remove_prefix(size + 1);
      if (!events || (!events->empty() && !handler(std::move(*events)))) {
        status = events ? Status() : std::unexpected(events.error());
        return false;
      }
    }
    line.append(data);
    return true;
  };
  CATENA_RETURN_IF_ERROR(post("/v3/watch", request.dump(), timeout, handle_data));
  if (!status) {
    select_next_member();
  }
  return status;
}

Result<std::vector<EtcdMember>> EtcdClient::list_members() {
  CATENA_ASSIGN_OR_RETURN(const Json response, parse_response(post("/v3/cluster/member/list", "{}",
                                                                   kMembershipTimeout)));
  return parse_members(get_field(response, "members"), "ID");
}

Result<std::vector<EtcdMember>> EtcdClient::list_members_of_peer(const std::string& peer_address) {
  CATENA_ASSIGN_OR_RETURN(const HttpResponse response,
                          http_.send(peer_address, {"GET", "/members"}, kPeerTimeout));
  CATENA_ASSIGN_OR_RETURN(const Json list, parse_response(response.body));
  return parse_members(list, "id");
}

Status EtcdClient::add_learner(const std::string& peer_url) {
  const Json request{{"peerURLs", Json::array({peer_url})}, {"isLearner", true}};
  return discard_value(post("/v3/cluster/member/add", request.dump(), kMembershipTimeout));
}

Status EtcdClient::promote_learner(std::uint64_t member_id) {
  return discard_value(post("/v3/cluster/member/promote",
                            fmt::format(R"({{"ID":"{}"}})", member_id), kMembershipTimeout));
}

Status EtcdClient::remove_member(std::uint64_t member_id) {
  return discard_value(post("/v3/cluster/member/remove", fmt::format(R"({{"ID":"{}"}})", member_id),
                            kMembershipTimeout));
}

Result<EtcdMemberStatus> EtcdClient::get_member_status() {
  CATENA_ASSIGN_OR_RETURN(const Json response,
                          parse_response(post("/v3/maintenance/status", "{}", kPeerTimeout)));
  return EtcdMemberStatus{get_integer(get_field(response, "header"), "member_id"),
                          get_integer(response, "leader"), get_field(response, "isLearner") == true,
                          !get_field(response, "errors").empty()};
}

Result<RaftStatus> EtcdClient::get_raft_status(Duration timeout) {
  CATENA_ASSIGN_OR_RETURN(const HttpResponse response,
                          http_.send(addresses_.front(), {"GET", "/debug/vars"}, timeout));
  CATENA_ASSIGN_OR_RETURN(const Json variables, parse_response(response.body));
  const Json& raft = get_field(variables, "raft.status");
  RaftStatus status{parse_member_id(get_string(raft, "id")),
                    parse_member_id(get_string(raft, "lead")),
                    get_integer(raft, "term"),
                    get_integer(raft, "commit"),
                    {}};
  for (const auto& [id, progress] : get_field(raft, "progress").items()) {
    status.progress[parse_member_id(id)] = {get_integer(progress, "match"),
                                            get_string(progress, "state") == "StateProbe"};
  }
  return status;
}

Status EtcdClient::append_empty_entry(Duration timeout) {
  const Json request{{"key", absl::Base64Escape("absent")}};
  return discard_value(post("/v3/kv/deleterange", request.dump(), timeout));
}

// The client API has no such request, so this uses the protocol between the members.
Status EtcdClient::start_raft_election(const std::string& peer_address, const RaftStatus& status) {
  CATENA_ASSIGN_OR_RETURN(HttpResponse members,
                          http_.send(peer_address, {"GET", "/members"}, kPeerTimeout));
  CATENA_ASSIGN_OR_RETURN(const HttpResponse version,
                          http_.send(peer_address, {"GET", "/version"}, kPeerTimeout));
  CATENA_ASSIGN_OR_RETURN(const Json versions, parse_response(version.body));
  const HttpRequest request{"POST",
                            "/raft",
                            {{"x-etcd-cluster-id", members.headers["x-etcd-cluster-id"]},
                             {"x-server-version", get_string(versions, "etcdserver")}},
                            encode_campaign_order(status)};
  CATENA_ASSIGN_OR_RETURN(const HttpResponse response,
                          http_.send(peer_address, request, kPeerTimeout));
  if (response.status != kHttpNoContent) {
    return make_error(ErrorCode::kUnavailable, "etcd: {} answered /raft with status {}: {:.200}",
                      peer_address, response.status, response.body);
  }
  return {};
}

Status EtcdClient::move_raft_leader(std::uint64_t member_id) {
  return discard_value(post("/v3/maintenance/transfer-leadership",
                            fmt::format(R"({{"targetID":"{}"}})", member_id), kMembershipTimeout));
}

}  // namespace catena
