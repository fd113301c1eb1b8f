#pragma once

#include <functional>
#include <memory>

#include "config/metadata/metadata_store.h"
#include "io/event_loop.h"
#include "settings/node_config.h"

namespace catena {

// The MetadataStore on etcd. It uses every key of the etcd cluster.
//
// One key, "leader", holds "<replica> <nonce> <sequence> <change count>". Every commit compares
// that value and advances the sequence, which fences earlier leaders and makes a commit safe to
// repeat after a timeout. An idle leader commits empty batches, and a replica that has neither seen
// a commit nor heard from the leader for a while replaces the value. So does one that sees no
// commit although etcd answers quickly. See journal/design/etcd-store.md, and store_layout.h for
// the other keys.
class EtcdStore final : public MetadataStore {
 public:
  // Runs a callback on the observer's thread. Must be thread-safe.
  using Executor = std::function<void(Callback)>;

  static Result<std::unique_ptr<EtcdStore>> create(const NodeConfig& config, Executor executor);
  ~EtcdStore() override;

  void start(MetadataObserver* observer) override;
  void commit(const MetadataBatch& changes, CommitCallback callback) override;
  void resign(Duration campaign_delay) override;
  void suspect_leader(NodeId leader) override;
  void record_leader_contact(NodeId leader) override;

  // Returns true only if this replica leads and no successor had been elected by `time`, a reading
  // of BootClock. That takes a commit that starts after `time`, which this call requests.
  [[nodiscard]] bool has_led_until(TimePoint time) const;
  // Returns when this replica last received or made a commit, as a reading of BootClock.
  [[nodiscard]] TimePoint get_sync_time() const;

 private:
  class Implementation;
  explicit EtcdStore(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace catena
