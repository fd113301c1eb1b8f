#pragma once

#include <optional>

#include "config/common/admin_operation.h"

namespace catena {

// A client's conclusion from the attempts of one change, all of which have one idempotency key.
class AttemptHistory {
 public:
  enum class Source : std::uint8_t { kNoAnswer, kRedirect, kReplica };

  // Returns the outcome of the change, or nullopt if it is to be repeated.
  std::optional<AdminResult> add_attempt(AdminResult result, Source source);
  // Returns the outcome if the client gives up. Requires an attempt.
  [[nodiscard]] Error describe_failure() const;

 private:
  [[nodiscard]] Error qualify_error(Error error) const;

  bool may_have_effect_ = false;
  std::optional<Error> cause_;
  Source cause_source_ = Source::kNoAnswer;
};

// Returns `error` as a command reports it after a change that may have taken effect.
Error make_outcome_unknown(const Error& error);

}  // namespace catena
