#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <cstdint>
#include <expected>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>

namespace catena {

enum class ErrorCode : std::uint8_t {
  kInvalidArgument,
  kNotFound,
  kAlreadyExists,
  kPermissionDenied,
  kFailedPrecondition,
  kNoSpace,
  kUnavailable,  // The same request may succeed later.
  kTimeout,      // The request may or may not have taken effect.
  kCorruption,
  kIo,
  kIdRequired,  // The request names an object only by a name that has been reused.
  kPending,     // The request is committed, and completes without a repetition once a fault ends.
  kOutcomeUnknown,  // As kTimeout, or it has taken effect in part, but a repetition fails alike.
};

struct Error {
  ErrorCode code;
  std::string message;  // One line that names the cause and the value.
};

template <typename Value>
using Result = std::expected<Value, Error>;
using Status = Result<void>;

// Returns whether a repetition of the request that had `result` may succeed.
template <typename Value>
bool is_retryable(const Result<Value>& result) {
  return !result && (result.error().code == ErrorCode::kUnavailable ||
                     result.error().code == ErrorCode::kTimeout);
}

// Returns false if the request that failed with `error` has had no effect, and will have none.
inline bool may_have_effect(const Error& error) {
  return error.code == ErrorCode::kTimeout || error.code == ErrorCode::kPending ||
         error.code == ErrorCode::kOutcomeUnknown;
}

template <typename... Arguments>
[[nodiscard]] std::unexpected<Error> make_error(ErrorCode code,
                                                fmt::format_string<Arguments...> format,
                                                Arguments&&... arguments) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

// Returns a kIo error with the message "<operation>: <description of error_number>".
[[nodiscard]] inline std::unexpected<Error> make_system_error(std::string_view operation,
                                                              int error_number = errno) {
  return make_error(ErrorCode::kIo, "{}: {}", operation,
                    std::generic_category().message(error_number));
}

}  // namespace catena

// Returns the error of `expression`, a Result or Status, from the enclosing function.
#define CATENA_RETURN_IF_ERROR(expression)                       \
  do {                                                           \
    if (auto&& checked_result = (expression); !checked_result) { \
      return std::unexpected(std::move(checked_result.error())); \
    }                                                            \
  } while (false)
