#include "storage_process/storage_metrics.h"

namespace catena {

void write_storage_metrics(StorageServer& server, MetricsWriter& writer) {
  const auto add_counter = [&writer](const char* name, const char* help, std::uint64_t value) {
    writer.add_counter(name, help, static_cast<double>(value));
  };
  const auto add_gauge = [&writer](const char* name, const char* help, std::uint64_t value) {
    writer.add_gauge(name, help, static_cast<double>(value));
  };
  const ChainMetrics metrics = server.get_metrics();
  add_counter("storage_records_total", "Log records appended.", metrics.appended_record_count);
  add_counter("storage_written_bytes_total", "Data of the appended records.",
              metrics.appended_bytes);
  add_counter("storage_reads_total", "Reads answered.", metrics.read_count);
  add_counter("storage_read_bytes_total", "Data of the answered reads.", metrics.read_bytes);
  add_counter("storage_recovery_sent_bytes_total", "Blocks sent under grants.",
              metrics.sent_recovery_bytes);
  add_counter("storage_recovery_received_bytes_total", "Blocks received under grants.",
              metrics.received_recovery_bytes);
  add_counter("storage_repaired_blocks_total", "Damaged or outdated blocks that were replaced.",
              metrics.repaired_block_count);
  writer.add_histogram("storage_sync_seconds", "Time until a replica's new records are durable.",
                       metrics.sync_latencies);
  writer.add_histogram("storage_read_seconds", "Time to fetch and verify the data of a read.",
                       metrics.read_latencies);

  const proto::Heartbeat status = server.get_status();
  add_gauge("storage_capacity_bytes", "Capacity for live data.", status.space().capacity_bytes());
  add_gauge("storage_used_bytes", "Live data.", status.space().used_bytes());
  add_gauge("storage_reserved_bytes", "Space reserved for copies.",
            status.space().reserved_bytes());
  add_gauge("storage_replicas", "Stored replicas.", status.replica_count());
  add_gauge("storage_stalled_volumes", "Volumes with waiting I/O.", status.stalled_volume_count());
  add_gauge("storage_request_bytes", "Memory of the waiting requests.", server.get_request_bytes());
  add_gauge("storage_disk_failed", "1 if the store has failed.", status.is_disk_failed() ? 1 : 0);
}

}  // namespace catena
