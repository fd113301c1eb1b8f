#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "store/block_loader.h"
#include "store/layer_lookup.h"
#include "store/store.h"
#include "store/store_state.h"

namespace catena {

// Reads and verifies committed blocks.
class BlockReader {
 public:
  // Receives a block for which a scan got an error from the disk.
  using ErrorHandler =
      std::move_only_function<void(const std::shared_ptr<BlockMap>&, std::uint64_t)>;
  using Layers = std::shared_ptr<LayerStack>;

  BlockReader(StoreState& state, ErrorHandler error_handler)
      : state_(state), error_handler_(std::move(error_handler)) {}

  // See Store.
  void read(const Layers& layers, LogIndex view_index, Interval range,
            Store::Completion<ReadResult> completion);
  void scan(const Layers& layers, const ScanRequest& request,
            Store::Completion<ScanResult> completion);
  void find_allocated(const Layers& layers, LogIndex view_index, Interval range,
                      std::size_t max_interval_count,
                      Store::Completion<AllocatedBlocks> completion);
  void find_changes(const Layers& layers, Interval versions, Interval range,
                    std::size_t max_interval_count, Store::Completion<AllocatedBlocks> completion);

 private:
  // Returns true if `status` is a success. Otherwise it fails `completion`.
  template <typename Value>
  bool require_success(Status status, Store::Completion<Value>& completion);
  // Passes `completion` to `retry` when the pages of `lookup` are loaded.
  template <typename Value, typename Retry>
  void fetch_pages(const LayerLookup& lookup, Store::Completion<Value> completion, Retry retry);

  // Like load_blocks, but joins a pending load of the same block.
  void load_single_block(DataReference block, LoadCallback callback);

  StoreState& state_;
  ErrorHandler error_handler_;
  // A location keeps its content while it is being loaded, because the load delays its reuse.
  absl::flat_hash_map<Location, absl::InlinedVector<LoadCallback, 1>> pending_loads_;
};

// Returns kNotFound if the replica was removed, or has no view with that index.
Status check_view_exists(const LayerStack& layers, LogIndex view_index = kLiveView);

// Runs `completion` with `result` in this iteration of the loop.
template <typename Value>
void complete_later(StoreIo& io, Store::Completion<Value> completion,
                    std::type_identity_t<Result<Value>> result) {
  io.defer([completion = std::move(completion), result = std::move(result)]() mutable {
    completion(std::move(result));
  });
}

}  // namespace catena
