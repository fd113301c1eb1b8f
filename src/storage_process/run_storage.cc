#include "storage_process/run_storage.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <optional>

#include "base/assign_or_return.h"
#include "io/file_disk.h"
#include "metrics/metrics_server.h"
#include "node/node_transport.h"
#include "settings/data_directory.h"
#include "storage/storage_server.h"
#include "storage_process/storage_metrics.h"
#include "store/open.h"

namespace catena {
namespace {

// Runs `loop` until the operation that `start` begins has completed.
template <typename Value, typename Start>
Result<Value> run_operation(UringLoop& loop, Start start) {
  std::optional<Result<Value>> result;
  start([&](Result<Value> value) {
    result = std::move(value);
    loop.stop();
  });
  loop.run();
  return std::move(*result);
}

Result<std::unique_ptr<FileDisk>> open_disk(UringLoop& loop, const NodeConfig& config) {
  const FileDiskOptions options{.use_page_cache = config.storage.buffered_io};
  auto disk = FileDisk::open(loop, config.get_store_path(), options);
  if (disk || disk.error().code != ErrorCode::kNotFound || !config.storage.device.empty()) {
    return disk;
  }
  CATENA_ASSIGN_OR_RETURN(const StoreGeometry geometry,
                          StoreGeometry::for_capacity(config.storage.capacity_bytes));
  CATENA_RETURN_IF_ERROR(FileDisk::create_file(config.get_store_path(), geometry.get_disk_size(),
                                               config.storage.sparse_file));
  return FileDisk::open(loop, config.get_store_path(), options);
}

Result<std::unique_ptr<Store>> open_or_format_store(UringLoop& loop, Disk& disk,
                                                    const NodeConfig& config) {
  const StoreIdentity identity{config.cluster_id, config.id};
  const StoreOptions options{
      .map_cache_pages = count_blocks(config.storage.map_memory_bytes),
      .discards_free_space = config.storage.sparse_file || !config.storage.device.empty()};
  const auto open = [&] {
    return run_operation<std::unique_ptr<Store>>(
        loop, [&](auto completion) { open_store(loop, disk, identity, options, completion); });
  };
  if (auto store = open(); store || store.error().code != ErrorCode::kNotFound) {
    return store;
  }
  CATENA_ASSIGN_OR_RETURN(const StoreGeometry geometry,
                          config.storage.capacity_bytes == 0
                              ? StoreGeometry::for_disk_size(disk.get_size())
                              : StoreGeometry::for_capacity(config.storage.capacity_bytes));
  spdlog::info("formatting the blank store {}", config.get_store_path().string());
  CATENA_RETURN_IF_ERROR(run_operation<void>(
      loop, [&](auto completion) { format_store(loop, disk, identity, geometry, completion); }));
  return open();
}

}  // namespace

Status run_storage(const NodeConfig& config) {
  CATENA_ASSIGN_OR_RETURN(const DataDirectoryLock lock,
                          DataDirectoryLock::acquire(config.data_directory, config.cluster_id,
                                                     format_node_id(config.id)));
  CATENA_ASSIGN_OR_RETURN(const auto loop, UringLoop::create(config.max_poll_duration));
  CATENA_ASSIGN_OR_RETURN(const auto disk, open_disk(*loop, config));
  const auto store = open_or_format_store(*loop, *disk, config);
  if (!store) {
    const Error& error = store.error();
    if (error.code != ErrorCode::kCorruption && error.code != ErrorCode::kIo) {
      return make_error(error.code, "{}: {}", config.get_store_path().string(), error.message);
    }
    // The server still registers, so that its replicas are replaced without a hold-down.
    spdlog::error("the store {} has failed: {}", config.get_store_path().string(), error.message);
  }
  malloc_trim(0);  // Returns the buffers that recovery has freed.

  CATENA_ASSIGN_OR_RETURN(const auto transport, create_node_transport(*loop, config));
  StorageServer server(*loop, *transport, store ? store->get() : nullptr,
                       {.id = config.id,
                        .address = transport->get_listen_address(),
                        .row = config.row,
                        .rack = config.rack,
                        .host = config.host,
                        .config_nodes = get_config_nodes(config),
                        .lease_duration = config.lease_duration,
                        .failure_timeout = config.failure_timeout,
                        .forward_after_sync = config.storage.forward_after_sync,
                        .device = config.get_store_path()});
  const MetricsSource metrics{
      loop.get(), [&server](MetricsWriter& writer) { write_storage_metrics(server, writer); }};
  CATENA_ASSIGN_OR_RETURN(const auto metrics_server,
                          start_metrics_server(config.metrics_address, config.id, {metrics}));
  for (const int signal_number : {SIGTERM, SIGINT}) {
    loop->handle_signal(signal_number, [&] { server.request_stop([&] { loop->stop(); }); });
  }
  spdlog::info("{} listens on {}", config.id, transport->get_listen_address());
  loop->run();
  return {};
}

}  // namespace catena
