#include "drill/snapshot_load.h"

#include <optional>
#include <thread>

#include "base/assign_or_return.h"
#include "base/background_thread.h"
#include "bench/load_generator.h"
#include "drill/interruption.h"
#include "drill/zone.h"

namespace catena::drill {
namespace {

using GeneratorPointer = std::unique_ptr<bench::LoadGenerator>;

constexpr const char* kSourcePrefix = "drill-source-";
constexpr std::uint64_t kWorkingSetSize = 16 * kBlockSize;
constexpr Duration kRoundInterval = 1s;
constexpr Duration kCloneLoadDuration = 50ms;
// Keeps the versions of a clone's writes apart from those of the source's later writes.
constexpr bench::Version kCloneVersionOffset = 1U << 30U;

// A snapshot and its clone. Both verify against the source's state at the time of the snapshot.
struct Round {
  std::string snapshot_name;
  std::string clone_name;
  GeneratorPointer snapshot;
  GeneratorPointer clone;
};

// A server with less than 8% free refuses snapshots. The other kNoSpace, for slots, is a failure.
bool is_refused_for_free_space(const Error& error) {
  return error.code == ErrorCode::kNoSpace && error.message.contains("free, less than");
}

}  // namespace

class SnapshotWorker {
 public:
  SnapshotWorker(AdminClient client, bench::VolumeTarget target, Duration timeout)
      : client_(std::move(client)), target_(std::move(target)), timeout_(timeout) {}

  Status start() {
    CATENA_ASSIGN_OR_RETURN(source_, connect_export(target_.name, std::nullopt));
    CATENA_RETURN_IF_ERROR(check_prefill(source_->prefill()));
    thread_ = start_background_thread([this](const std::stop_token& token) { run_rounds(token); });
    return {};
  }

  void request_stop() { thread_.request_stop(); }

  SnapshotLoadReport join() {
    thread_.join();
    return report_;
  }

 private:
  void run_rounds(const std::stop_token& token) {
    Status status;
    do {
      status = run_round();
    } while (status && wait_for_duration(kRoundInterval) && !token.stop_requested());
    if (!status) {
      ++report_.failures.error_count;
      report_.failures.add_message(fmt::format("snapshot round {} of volume '{}': {}",
                                               report_.round_count, target_.name,
                                               status.error().message));
    }
    previous_round_.reset();
    source_.reset();
  }

  Status run_round() {
    Round round{.snapshot_name = fmt::format("round-{}", report_.round_count),
                .clone_name = fmt::format("{}-clone-{}", target_.name, report_.round_count)};
    if (const Status status = create_snapshot(round); !status) {
      return is_refused_for_free_space(status.error()) ? Status() : status;
    }
    CATENA_RETURN_IF_ERROR(create_clone(round));
    report_.failures.merge(source_->age());
    // Writes of single sectors make the gateway copy inherited blocks.
    CATENA_RETURN_IF_ERROR(
        round.clone->start_load({.rate = 200, .sizes = {{kSectorSize}, {kBlockSize}}}));
    std::this_thread::sleep_for(kCloneLoadDuration);
    report_.failures.merge(round.clone->stop_load().failures);
    if (previous_round_) {
      verify_round(*previous_round_);
      CATENA_RETURN_IF_ERROR(delete_round(*previous_round_));
    }
    verify_round(round);
    report_.failures.merge(source_->read_back());
    previous_round_ = std::move(round);
    ++report_.round_count;
    return {};
  }

  Status create_snapshot(const Round& round) {
    admin::Request request;
    admin::CreateSnapshotRequest& snapshot = *request.mutable_create_snapshot();
    snapshot.set_name(target_.name);
    snapshot.set_snapshot(round.snapshot_name);
    snapshot.set_request_id(report_.round_count + 1);
    return call_until_answered(request);
  }

  Status create_clone(Round& round) {
    admin::Request request;
    admin::CloneVolumeRequest& clone = *request.mutable_clone_volume();
    clone.set_name(target_.name);
    clone.set_snapshot(round.snapshot_name);
    clone.set_new_name(round.clone_name);
    clone.set_request_id(report_.round_count + 1);
    CATENA_RETURN_IF_ERROR(call_until_answered(request));

    bench::VolumeState state = source_->get_states().front();
    CATENA_ASSIGN_OR_RETURN(round.snapshot,
                            connect_export(target_.name + "@" + round.snapshot_name, state));
    state.newest_version += kCloneVersionOffset;
    CATENA_ASSIGN_OR_RETURN(round.clone, connect_export(round.clone_name, state));
    return {};
  }

  void verify_round(const Round& round) {
    report_.failures.merge(round.snapshot->read_back());
    report_.failures.merge(round.clone->read_back());
  }

  // Deletes the snapshot first, so that the clone must keep its blocks.
  Status delete_round(Round& round) {
    round.snapshot.reset();
    admin::Request request;
    request.mutable_delete_snapshot()->set_name(target_.name);
    request.mutable_delete_snapshot()->set_snapshot(round.snapshot_name);
    CATENA_RETURN_IF_ERROR(call_until_answered(request));
    report_.failures.merge(round.clone->read_back());
    round.clone.reset();
    return delete_volumes(client_, round.clone_name, 0);
  }

  // A command on a snapshot is refused while the volume's chain is stalled, as in an outage.
  Status call_until_answered(const admin::Request& request) {
    Result<admin::Response> response;
    const auto is_answered = [&] {
      response = client_.call(request, timeout_);
      return response || response.error().code != ErrorCode::kFailedPrecondition ||
             !response.error().message.contains("does not answer");
    };
    CATENA_RETURN_IF_ERROR(wait_for_condition(is_answered, timeout_, "the chain answers"));
    CATENA_RETURN_IF_ERROR(response);
    return {};
  }

  Result<GeneratorPointer> connect_export(std::string export_name,
                                          std::optional<bench::VolumeState> state) const {
    bench::VolumeTarget target = target_;
    target.export_name = std::move(export_name);
    target.state = std::move(state);
    return bench::LoadGenerator::connect({{std::move(target)}, kWorkingSetSize, 1, timeout_, 0s});
  }

  AdminClient client_;
  bench::VolumeTarget target_;
  Duration timeout_;
  GeneratorPointer source_;
  std::optional<Round> previous_round_;
  SnapshotLoadReport report_;
  std::jthread thread_;
};

SnapshotLoad::SnapshotLoad() = default;
SnapshotLoad::~SnapshotLoad() = default;

Result<std::unique_ptr<SnapshotLoad>> SnapshotLoad::start(const ClusterConfig& cluster,
                                                          const SnapshotLoadOptions& options) {
  const VolumeSet sources{kSourcePrefix, options.volume_count, kWorkingSetSize, options.nbd_uris};
  CATENA_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(cluster));
  CATENA_RETURN_IF_ERROR(create_volumes(client, sources));
  std::unique_ptr<SnapshotLoad> load(new SnapshotLoad());
  for (bench::VolumeTarget& target : sources.list_targets()) {
    CATENA_ASSIGN_OR_RETURN(AdminClient worker_client, AdminClient::create(cluster));
    load->workers_.push_back(std::make_unique<SnapshotWorker>(std::move(worker_client),
                                                              std::move(target), options.timeout));
    CATENA_RETURN_IF_ERROR(load->workers_.back()->start());
  }
  return load;
}

SnapshotLoadReport SnapshotLoad::stop() {
  for (const auto& worker : workers_) {
    worker->request_stop();
  }
  SnapshotLoadReport total;
  for (const auto& worker : workers_) {
    const SnapshotLoadReport report = worker->join();
    total.round_count += report.round_count;
    total.failures.merge(report.failures);
  }
  return total;
}

}  // namespace catena::drill
