#include "config/chains/salvage.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/assign_or_return.h"
#include "base/block.h"
#include "base/probe.h"
#include "config/chains/attachments.h"
#include "config/chains/chain_change.h"
#include "config/chains/lost_snapshots.h"
#include "config/chains/rebuild_blocker.h"
#include "config/chains/rollback_policy.h"
#include "wire/codec.h"
#include "wire/rollback.h"

namespace catena::config {
namespace {

constexpr Duration kSalvageTimeout = 8s;
// A store omits up to 1/32 of a replica's blocks from used_bytes while it defers their merge.
constexpr std::uint64_t kUsageMarginDivisor = 16;

struct SalvagePlan {
  Reconciliation log;
  bool is_merged = false;  // The source holds everything that the other replicas do.
  bool has_witness = false;
  std::uint64_t lost_record_count = 0;
  LogIndex first_lost_index = 0;
  std::uint64_t used_bytes = 0;  // Of the source.
  std::uint64_t max_lost_bytes = 0;
};

struct Holder {
  const Participant* participant = nullptr;
  const proto::ReplicaStatus* status = nullptr;
};

// Divergent replicas share no history with the others, so the newest counts only if there is no
// other.
std::vector<Holder> list_holders(std::span<const Participant> participants) {
  std::vector<Holder> holders;
  std::vector<Holder> divergent;
  for (const Participant& participant : participants) {
    if (participant.report && participant.report->status().prepared_epoch() != 0) {
      (participant.is_divergent ? divergent : holders)
          .push_back({&participant, &participant.report->status()});
    }
  }
  if (!holders.empty() || divergent.empty()) {
    return holders;
  }
  return {std::ranges::max(divergent, {}, [](const Holder& holder) {
    return std::pair(holder.status->prepared_epoch(), holder.status->commit_index());
  })};
}

// A lost record is a write of a limited size, or a trim of any size. The latter leaves older data
// only where a holder has data.
std::uint64_t get_max_lost_bytes(std::uint64_t lost_record_count, std::span<const Holder> holders) {
  if (lost_record_count == 0) {
    return 0;
  }
  std::uint64_t bytes = lost_record_count * kMaxTransferBlockCount * kBlockSize;
  for (const Holder& holder : holders) {
    bytes += holder.status->used_bytes() + (holder.status->used_bytes() / kUsageMarginDivisor);
  }
  return bytes;
}

// Unless `source` is kNone, the volume returns to that server's divergent replica.
Result<SalvagePlan> plan_salvage(std::span<const Participant> participants, Epoch last_epoch,
                                 NodeId source) {
  if (source != NodeId::kNone) {
    const auto chosen = std::ranges::find(participants, source, &Participant::server);
    if (chosen == participants.end() || !chosen->is_divergent) {
      return make_error(ErrorCode::kFailedPrecondition, "{} has no reachable divergent replica",
                        source);
    }
    participants = {chosen, 1};
  }
  const std::vector<Holder> holders = list_holders(participants);
  if (holders.empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "no reachable server holds a replica");
  }
  const auto is_current = [&](const Holder& holder) {
    return is_witness(*holder.participant, last_epoch) &&
           holder.status->freshness() != proto::STALE;
  };
  const auto get_last_index = [&](const Holder& holder) {
    return holder.participant->is_divergent ? LogIndex{holder.status->commit_index()}
                                            : get_usable_index(*holder.status, last_epoch);
  };
  SalvagePlan plan{.log = find_longest_log(participants, last_epoch),
                   .has_witness = std::ranges::any_of(holders, is_current)};
  plan.log.base_index =
      std::max<LogIndex>(plan.log.base_index, holders.front().status->commit_index());
  const auto get_missing_indexes = [&](const Holder& holder) {
    IntervalSet missing = decode_intervals(holder.status->gaps());
    if (get_last_index(holder) < plan.log.base_index) {
      missing.add({get_last_index(holder) + 1, plan.log.base_index + 1});
    }
    return missing;
  };
  IntervalSet lost = get_missing_indexes(holders.front());
  for (const Holder& holder : holders) {
    lost = lost.intersect(get_missing_indexes(holder));
    plan.used_bytes = std::max(plan.used_bytes, holder.status->used_bytes());
  }
  if (plan.has_witness && lost.empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "its replicas together hold every write");
  }
  for (const Interval interval : lost.get_intervals()) {
    plan.lost_record_count += interval.end - interval.begin;
  }
  plan.first_lost_index = lost.empty() ? 0 : lost.get_intervals().front().begin;
  plan.max_lost_bytes = get_max_lost_bytes(plan.lost_record_count, holders);
  for (const Holder& holder : holders) {
    if (get_missing_indexes(holder) == lost && is_current(holder) == plan.has_witness &&
        get_last_index(holder) >= plan.log.base_index) {
      plan.is_merged = true;
      plan.log = {plan.log.base_index, get_last_index(holder), holder.participant->server};
      plan.used_bytes = holder.status->used_bytes();
      break;
    }
  }
  return plan;
}

// Returns the servers that may hold data of the volume and cannot be asked.
ServerList list_unreachable_holders(ChainTable& chains, const VolumeState& volume) {
  const proto::Volume& record = volume.record.volume();
  ServerList servers;
  const auto add_servers = [&](const auto& replicas) {
    for (const auto& replica : replicas) {
      const ServerState& server = chains.get_server(NodeId{replica.server()});
      if (!is_commandable(server) && !is_disk_gone(server, replica.disk_id())) {
        servers.push_back(server.id);
      }
    }
  };
  add_servers(record.members());
  add_servers(record.retained());
  for (const NodeId server : list_missing_successor_members(chains, volume)) {
    if (std::ranges::count(servers, server) == 0) {
      servers.push_back(server);
    }
  }
  // The record of a rebuild may predate a move to the servers that it missed.
  for (const NodeId server : list_unheard_servers(chains)) {
    if (volume.record.is_rebuilt() && std::ranges::count(servers, server) == 0) {
      servers.push_back(server);
    }
  }
  return servers;
}

class Salvage {
 public:
  Salvage(ChainTable& chains, VolumeState& volume, admin::SalvageVolumeRequest request,
          NodeId source)
      : chains_(chains),
        id_(volume.id),
        source_(source),
        request_(std::move(request)),
        deadline_(chains.get_time() + kSalvageTimeout),
        statuses_(collect_statuses(volume)) {
    for (const ReplicaState& replica : volume.replicas) {
      if (replica.prepared_epoch != 0 && is_commandable(chains.get_server(replica.server))) {
        holders_.push_back(replica.server);
        chains.request_status(replica.server, id_);
      }
    }
  }

  std::optional<AdminResult> operator()() {
    VolumeState* volume = chains_.find_volume(id_);
    if (volume == nullptr || volume->record.volume().is_deleted()) {
      return make_error(ErrorCode::kNotFound, "the volume with id={} was deleted", id_);
    }
    const Result<bool> is_finished = advance(*volume);
    if (!is_finished) {
      return make_error(is_finished.error().code, "cannot salvage volume {}: {}",
                        quote_text(request_.name()), is_finished.error().message);
    }
    return *is_finished ? std::optional<AdminResult>(response_) : std::nullopt;
  }

 private:
  Result<bool> advance(VolumeState& volume) {
    const Rollbacks& rollbacks = volume.record.volume().rollbacks();
    if (epoch_ != 0 &&
        std::ranges::count(rollbacks, std::uint64_t{epoch_}, &proto::Rollback::epoch) != 0) {
      response_.mutable_salvage()->set_applied(true);
      return true;
    }
    if (chains_.get_time() >= deadline_ ||
        (epoch_ != 0 && (!volume.change || volume.change->coordinator.get_epoch() != epoch_))) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "a server has failed or does not answer; see `catena volume explain {}`",
                        request_.name());
    }
    const auto has_status = [this](NodeId server) { return statuses_->contains(server); };
    if (epoch_ != 0 || !std::ranges::all_of(holders_, has_status) || volume.change) {
      return false;
    }
    CATENA_ASSIGN_OR_RETURN(
        const SalvagePlan plan,
        plan_salvage(make_participants(volume), volume.record.volume().epoch(), source_));
    write_report(volume, plan);
    if (!request_.accept_loss()) {
      return true;
    }
    // A gateway reports once a second.
    if (!request_.force() && !check_clients(volume) &&
        chains_.get_time() < deadline_ - kSalvageTimeout + 2s) {
      return false;
    }
    CATENA_RETURN_IF_ERROR(check_preconditions(volume, plan));
    volume.retry_time = kDistantPast;
    if (can_start_change(chains_, volume)) {
      CATENA_ASSIGN_OR_RETURN(const PlannedChain members, choose_members(volume, plan));
      commit_preserved_records(volume);
      start_change(chains_, volume, members);
      volume.change->is_salvage = true;
      volume.change->salvage_source = source_;
      epoch_ = volume.change->coordinator.get_epoch();
      chains_.queue.push(volume);
    }
    return false;
  }

  // Returns whether the chosen source has uncommitted records that may have been acknowledged.
  [[nodiscard]] bool has_preserved_records(const VolumeState& volume) const {
    const proto::Volume& record = volume.record.volume();
    const auto status = statuses_->find(source_);
    return status != statuses_->end() && find_retained(record, source_) != nullptr &&
           find_unverified_rollback(get_log_position(status->second), status->second.last_index(),
                                    record.rollbacks()) != nullptr;
  }

  // The Seal then has the source commit them, which makes it divergent.
  void commit_preserved_records(VolumeState& volume) {
    if (!has_preserved_records(volume)) {
      return;
    }
    chains_.change_volume(volume, VolumeWrite::kDeferred, [this](proto::VolumeRecord& record) {
      auto& retained = *record.mutable_volume()->mutable_retained();
      std::ranges::find(retained, std::to_underlying(source_), &proto::RetainedReplica::server)
          ->set_base_index(statuses_->at(source_).last_index());
    });
  }

  std::vector<Participant> make_participants(const VolumeState& volume) {
    const proto::Volume& record = volume.record.volume();
    // An open successor of an exclusion may have acknowledged writes that every holder lacks.
    const bool may_have_successor = find_freshness_limit(chains_, volume, true) == proto::STALE;
    std::vector<Participant> participants;
    for (const NodeId server : holders_) {
      const proto::Member* member = find_member(record, server);
      proto::SealReport report;
      *report.mutable_status() = statuses_->at(server);
      if (server == source_ && has_preserved_records(volume)) {
        report.mutable_status()->set_commit_index(report.status().last_index());
      }
      if (may_have_successor) {
        report.mutable_status()->set_freshness(proto::STALE);
      }
      participants.push_back(
          {.server = server,
           .was_member = member != nullptr,
           .is_disk_lost =
               member != nullptr && is_disk_lost(chains_.get_server(server), member->disk_id()),
           .is_divergent = is_divergent(report.status(), record),
           .report = report});
    }
    return participants;
  }

  void write_report(const VolumeState& volume, const SalvagePlan& plan) {
    admin::SalvageReport& report = *response_.mutable_salvage();
    report.Clear();
    report.set_server(format_node_id(plan.log.source));
    report.set_remaining_bytes(plan.used_bytes);
    report.set_lost_write_count(plan.lost_record_count);
    report.set_max_lost_bytes(
        std::min(plan.max_lost_bytes, volume.record.volume().spec().size_bytes()));
    report.set_lacks_last_writes(!plan.has_witness);
    report.set_needs_merge(!plan.is_merged);
    const std::vector<Participant> participants = make_participants(volume);
    report.set_lost_snapshots(describe_lost_snapshots(find_lost_snapshots(
        chains_.catalog, volume.record, participants, plan.log, plan.first_lost_index)));
    for (const Participant& participant : participants) {
      if (participant.is_divergent && participant.server != plan.log.source) {
        report.add_divergent_servers(format_node_id(participant.server));
      }
    }
    for (const NodeId server : list_unreachable_holders(chains_, volume)) {
      report.add_unreachable_servers(format_node_id(server));
    }
  }

  Status check_preconditions(const VolumeState& volume, const SalvagePlan& plan) {
    const proto::Volume& record = volume.record.volume();
    if (const ServerList servers = list_unreachable_holders(chains_, volume); !servers.empty()) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "{} may hold more of it; start each, or declare it lost with `catena server "
          "remove`",
          fmt::join(servers, ", "));
    }
    const auto is_member = [&](NodeId server) { return find_member(record, server) != nullptr; };
    if (plan.has_witness && !plan.is_merged &&
        (std::ranges::all_of(holders_, is_member) || chains_.scheduler.is_merging(id_))) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "its replicas are still being merged; repeat the command later");
    }
    if (const auto gateways = list_attached_gateways(chains_, volume);
        !gateways.empty() && !request_.force()) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "it is attached on {}, where a guest would take the older data for its own; "
          "stop the guest, or use --force",
          fmt::join(gateways, ", "));
    }
    return request_.force() ? Status() : check_clients(volume);
  }

  Status check_clients(const VolumeState& volume) {
    Status status = check_unreported_clients(chains_, volume, deadline_ - kSalvageTimeout);
    if (!status) {
      status.error().message += "; use --force to continue anyway";
    }
    return status;
  }

  Result<PlannedChain> choose_members(const VolumeState& volume, const SalvagePlan& plan) {
    PlannedChain members{{plan.log.source}};
    for (const Participant& participant : make_participants(volume)) {
      if (participant.server != plan.log.source && (plan.is_merged || !participant.is_divergent) &&
          !has_delete_order(volume.record.volume(), participant.server)) {
        members.push_back({participant.server});
      }
    }
    // The change would discard what only an omitted holder has.
    if (members.size() > kMaxMemberCount && !plan.is_merged) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "{} servers hold parts of it, and one salvage merges at most {}; repeat the "
          "command later, or give one up with `catena server remove`",
          members.size(), kMaxMemberCount);
    }
    members.resize(std::min(members.size(), kMaxMemberCount));
    for (const auto& [id, server] : chains_.health.get_servers()) {
      if (members.size() < kMinMemberCount && is_commandable(server) &&
          find_replica(volume, id) == nullptr && !has_delete_order(volume.record.volume(), id)) {
        members.push_back({.server = id, .is_temporary = true});
      }
    }
    if (members.size() < kMinMemberCount) {
      return make_error(ErrorCode::kFailedPrecondition, "no second server is reachable");
    }
    return members;
  }

  ChainTable& chains_;
  VolumeId id_;
  NodeId source_;
  admin::SalvageVolumeRequest request_;
  TimePoint deadline_;
  ServerList holders_;
  std::shared_ptr<const StatusesByServer> statuses_;
  Epoch epoch_ = 0;  // Of the change, once it has started.
  admin::Response response_;
};

}  // namespace

Result<AdminOperation> start_salvage(ChainTable& chains,
                                     const admin::SalvageVolumeRequest& request) {
  CATENA_ASSIGN_OR_RETURN(VolumeState * volume, find_named_volume(chains, request.name()));
  CATENA_ASSIGN_OR_RETURN(const NodeId source, request.server().empty()
                                                   ? Result<NodeId>(NodeId::kNone)
                                                   : parse_node_id(request.server()));
  return Salvage(chains, *volume, request, source);
}

void reconcile_salvage(ChainTable& chains, VolumeState& volume) {
  ChainChange& change = *volume.change;
  const Result<SalvagePlan> plan = plan_salvage(
      change.coordinator.get_participants(), volume.record.volume().epoch(), change.salvage_source);
  if (!plan) {
    return;
  }
  count_probe(plan->is_merged ? "config.salvaged" : "config.salvage_merge_started");
  change.coordinator.impose_log(plan->log, plan->is_merged ? LogIndex{0} : plan->log.last_index,
                                plan->is_merged ? plan->log.source : NodeId::kNone);
  const proto::DataLoss& previous = volume.record.volume().data_loss();
  change.data_loss = make_data_loss(chains, proto::DataLoss::SALVAGE, plan->log.source);
  change.data_loss->set_lost_record_count(plan->lost_record_count);
  if (plan->lost_record_count != 0 && chains.catalog.is_format_3_enabled()) {
    proto::SnapshotLoss& loss = *change.data_loss->mutable_snapshot_loss();
    loss.set_max_snapshot_id(chains.catalog.get_cluster().last_volume_id());
    loss.set_first_lost_index(plan->first_lost_index);
  }
  change.data_loss->set_may_lack_last_writes(!plan->has_witness || previous.may_lack_last_writes());
}

}  // namespace catena::config
