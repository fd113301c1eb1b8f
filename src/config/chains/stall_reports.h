#pragma once

#include "base/token_bucket.h"
#include "config/chains/chain_table.h"

namespace catena::config {

using StalledVolumes = google::protobuf::RepeatedPtrField<proto::StalledVolume>;

// Records on which volumes guest I/O waits, and has them evaluated at a bounded rate.
class StallReports {
 public:
  explicit StallReports(ChainTable& chains);

  // `reporter` is a server, or kNone for a gateway or an operator request.
  void handle_reports(NodeId reporter, const StalledVolumes& reports);
  void handle_report(NodeId reporter, VolumeState& volume, const proto::StalledVolume& report);

 private:
  bool admit_evaluation(const VolumeState& volume, TimePoint now);
  bool admit_report(const proto::StalledVolume& report);
  void report_links(NodeId reporter, const VolumeState& volume, const proto::StalledVolume& report);

  ChainTable& chains_;
  TokenBucket evaluation_tokens_;
  TokenBucket early_report_tokens_;
};

// Keeps `server` out of the urgent chain changes of `volume` for a few seconds.
void avoid_server(const ChainTable& chains, VolumeState& volume, NodeId server);

}  // namespace catena::config
