#pragma once

#include <memory>
#include <optional>

#include "sim/runtime/world.h"
#include "store/check.h"
#include "store/open.h"
#include "store/testing/memory_disk.h"

namespace catena {

// Returns blocks whose content is determined by their number and `version`.
inline BlockData make_test_blocks(Interval range, LogIndex version) {
  const Buffer data = Buffer::allocate((range.end - range.begin) * kBlockSize);
  for (std::size_t offset = 0; offset < data.size(); offset += 2 * sizeof(std::uint64_t)) {
    const std::array<std::uint64_t, 2> words = {range.begin + (offset / kBlockSize), version};
    std::memcpy(data.data() + offset, words.data(), sizeof(words));
  }
  return BlockData::compute_checksums(data);
}

// A store on a simulated disk, with blocking versions of its asynchronous calls.
class StoreHarness : public StoreListener {
 public:
  static constexpr StoreIdentity kIdentity{7, make_node_id(Role::kStorage, 3)};

  explicit StoreHarness(const StoreGeometry& store_geometry, StoreOptions store_options = {},
                        std::uint64_t seed = 1)
      : geometry(store_geometry),
        options(store_options),
        world(seed),
        image(store_geometry.get_disk_size()) {
    crash();
  }

  // Calls `start` with a completion and returns the result that it receives.
  template <typename Value>
  Result<Value> wait_for(auto start) {
    std::optional<Result<Value>> result;
    start([&](Result<Value> value) { result = std::move(value); });
    CATENA_CHECK(!result, "the completion ran inside the call");
    CATENA_CHECK(world.run_until([&] { return result.has_value(); }, 60s), "timeout");
    return std::move(*result);
  }

  // Ends the process and starts a new one without a store.
  void crash() {
    store.reset();
    disk.reset();
    loop = std::make_unique<sim::SimulatedLoop>(world);
    disk = std::make_unique<MemoryDisk>(*loop, image);
  }

  void lose_power() {
    crash();
    image.lose_power(loop->get_random());
  }

  Status format() {
    return wait_for<void>(
        [&](auto done) { format_store(*loop, *disk, kIdentity, geometry, std::move(done)); });
  }

  Status open(const StoreIdentity& identity = kIdentity) {
    auto opened = wait_for<std::unique_ptr<Store>>(
        [&](auto done) { open_store(*loop, *disk, identity, options, std::move(done)); });
    CATENA_RETURN_IF_ERROR(opened);
    store = std::move(*opened);
    store->set_listener(this);
    return {};
  }

  Result<StoreReport> check() {
    return wait_for<StoreReport>([&](auto done) { check_store(*loop, *disk, std::move(done)); });
  }

  void sync() {
    wait_for<void>([&](auto done) { store->sync([done] { done(Status()); }); }).value();
  }

  Result<ReadResult> read(VolumeId volume, Interval range, LogIndex view_index = kLiveView) {
    return wait_for<ReadResult>(
        [&](auto done) { store->read(volume, view_index, range, std::move(done)); });
  }

  Result<ScanResult> scan(VolumeId volume, const ScanRequest& request) {
    return wait_for<ScanResult>([&](auto done) { store->scan(volume, request, std::move(done)); });
  }

  Result<AllocatedBlocks> find_allocated(VolumeId volume, Interval range,
                                         std::size_t max_interval_count,
                                         LogIndex view_index = kLiveView) {
    return wait_for<AllocatedBlocks>([&](auto done) {
      store->find_allocated(volume, view_index, range, max_interval_count, std::move(done));
    });
  }

  Result<AllocatedBlocks> find_changes(VolumeId volume, Interval versions, Interval range,
                                       std::size_t max_interval_count) {
    return wait_for<AllocatedBlocks>([&](auto done) {
      store->find_changes(volume, versions, range, max_interval_count, std::move(done));
    });
  }

  Status install(VolumeId volume, const BlockBatch& batch, std::uint64_t max_allocated_blocks) {
    return wait_for<void>(
        [&](auto done) { store->install(volume, batch, max_allocated_blocks, std::move(done)); });
  }

  void handle_store_failure(const Error& error) override { failure = error; }
  void handle_map_damage(VolumeId volume, LogIndex layer_version, Interval range) override {
    damaged_ranges.emplace_back(volume, range);
    damaged_layer_versions.push_back(layer_version);
  }
  void handle_readable_blocks(VolumeId /*volume*/) override { ++readable_report_count; }
  void handle_space_released() override { ++release_count; }

  StoreGeometry geometry;
  StoreOptions options;
  sim::World world;
  DiskImage image;
  std::unique_ptr<sim::SimulatedLoop> loop;
  std::unique_ptr<MemoryDisk> disk;
  std::unique_ptr<Store> store;

  std::optional<Error> failure;
  std::vector<std::pair<VolumeId, Interval>> damaged_ranges;
  std::vector<LogIndex> damaged_layer_versions;  // For each of `damaged_ranges`.
  std::size_t readable_report_count = 0;
  std::size_t release_count = 0;
};

}  // namespace catena
