#pragma once

#include "gateway/view_reader.h"
#include "wire/gateway.pb.h"

namespace catena {

// Runs one proto::FlattenStep: it finds the next blocks that the clone inherits and that are not
// holes, and fills them in. It fails once it has taken kFlattenStepLifetime.
class FlattenStep {
 public:
  using ReplyCallback = std::move_only_function<void(proto::FlattenStep)>;

  // `callback` must destroy the step, which cancels what it has started.
  FlattenStep(ParentReaders& parents, VolumeClient& volume, proto::FlattenStep request,
              ReplyCallback callback);

 private:
  void query_parent(IoResult changes);
  void fill_ranges(const std::vector<Interval>& ranges, std::uint64_t end);
  void finish(std::string error);

  proto::FlattenStep message_;
  ReplyCallback callback_;
  ViewReader reader_;
  Timer expiry_timer_;
};

}  // namespace catena
