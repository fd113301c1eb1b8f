#include "config/api/attempt_history.h"

namespace catena::config {

std::optional<AdminResult> AttemptHistory::add_attempt(AdminResult result, Source source) {
  if (result) {
    return result;
  }
  const Error& error = result.error();
  if (!is_retryable(result)) {
    // The leader's request log gives every other refusal, and knows the earlier attempts.
    const bool is_about_attempt =
        error.code == ErrorCode::kPermissionDenied || error.code == ErrorCode::kIo;
    may_have_effect_ = (may_have_effect_ && is_about_attempt) || may_have_effect(error);
    return std::unexpected(qualify_error(error));
  }
  may_have_effect_ |= may_have_effect(error);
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
  if (may_have_effect_) {
    return {ErrorCode::kOutcomeUnknown,
            fmt::format("outcome unknown: {}; the request may have taken effect", error.message)};
  }
  return error;
}

}  // namespace catena::config
