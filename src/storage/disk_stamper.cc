#include "storage/disk_stamper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/probe.h"

namespace catena {

DiskStamper::DiskStamper(Store& store, Host& host, proto::DiskStamp stored_stamp)
    : store_(store), host_(host), stamp_(std::move(stored_stamp)) {}

void DiskStamper::handle_offer(const proto::StampOffer& offer, std::uint64_t change_count) {
  const std::uint64_t recorded_value = offer.recorded().value();
  has_missed_stamp_ |= stamp_.value() < recorded_value;
  if (const proto::Freshness verdict = check_stamp(stamp_.value(), offer.recorded());
      is_less_fresh(verdict, verdict_)) {
    if (verdict == proto::STALE) {
      count_probe("storage.stale_disk_found");
      spdlog::warn("the disk is blank or an old copy: it has stamp={:#x}, expected {:#x}",
                   stamp_.value(), recorded_value);
    }
    verdict_ = verdict;
    host_.lower_freshness(verdict);
  }
  // A stamp in each term keeps a deposed leader from raising an old copy above the record. An
  // unchanged disk that matches the record takes none, which would make the original stale if this
  // one is a recent copy.
  const bool needs_stamp =
      change_count != stamped_change_count_ ||
      (has_stamped_ ? get_stamp_term(offer.next_value()) != get_stamp_term(stamp_.value())
                    : recorded_value == 0 || recorded_value != stamp_.value());
  if (needs_stamp && !is_stamping_ &&
      offer.next_value() > std::max(stamp_.value(), recorded_value)) {
    stamped_change_count_ = change_count;
    start_stamp(offer);
  }
}

// The stamp waits for a sync, because it could overtake a large append or a replica's verdict.
void DiskStamper::start_stamp(const proto::StampOffer& offer) {
  proto::DiskStamp next_stamp = stamp_;
  next_stamp.set_value(offer.next_value());
  if (stamp_.value() < offer.recorded().value()) {
    next_stamp.set_replaced_begin(offer.recorded().value());
    next_stamp.set_replaced_end(offer.next_value());
    next_stamp.set_unrecorded_end(stamp_.value() == 0 ? offer.recorded().unrecorded_end() : 0);
  } else if (stamp_.value() == 0) {
    next_stamp.set_unrecorded_end(offer.next_value());
  }
  is_stamping_ = true;
  store_.sync(lifetime_.guard([this, next_stamp] {
    host_.store_stamp(next_stamp, lifetime_.guard([this, next_stamp] {
      CATENA_CHECK(next_stamp.value() > stamp_.value(), "stamp={:#x} follows stamp={:#x}",
                   next_stamp.value(), stamp_.value());
      stamp_ = next_stamp;
      has_stamped_ = true;
      is_stamping_ = false;
    }));
  }));
}

}  // namespace catena
