#include "admin/attempt_history.h"

namespace catena {

std::optional<AdminResult> AttemptHistory::add_attempt(AdminResult result, Source source) {
  if (result) {
    return result;
  }
  const Error& error = result.error();
  // A refusal does not clear it: the leader may have lost its store, or be of version 0.3.0.
  may_have_effect_ |= may_have_effect(error);
  if (!is_retryable(result)) {
    return std::unexpected(qualify_error(error));
  }
  // A redirect or a stopped follower says nothing about why the leader has failed.
  if (source == Source::kReplica || cause_source_ != Source::kReplica) {
    cause_ = error;
    cause_source_ = source;
  }
  return std::nullopt;
}

Error AttemptHistory::describe_failure() const {
  Error error = cause_.value();
  if (cause_source_ != Source::kReplica) {
    error.message = "the config service is unavailable: " + error.message;
  }
  return qualify_error(std::move(error));
}

Error AttemptHistory::qualify_error(Error error) const {
  if (error.code == ErrorCode::kPending) {
    return {error.code, "pending: " + error.message};
  }
  return may_have_effect_ ? make_outcome_unknown(error) : error;
}

Error make_outcome_unknown(const Error& error) {
  return {ErrorCode::kOutcomeUnknown,
          fmt::format("outcome unknown: {}; the request may have taken effect", error.message)};
}

}  // namespace catena
