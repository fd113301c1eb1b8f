#pragma once

#include "base/error.h"

#define CATENA_CONCATENATE_EXPANDED(first, second) first##second
#define CATENA_CONCATENATE(first, second) CATENA_CONCATENATE_EXPANDED(first, second)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define CATENA_ASSIGN_OR_RETURN_NAMED(result, target, expression) \
  auto result = (expression);                                     \
  CATENA_RETURN_IF_ERROR(result);                                 \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)

// Assigns the value of `expression`, a Result, to `target`, which may be a declaration, or else
// returns the error from the enclosing function.
#define CATENA_ASSIGN_OR_RETURN(target, expression) \
  CATENA_ASSIGN_OR_RETURN_NAMED(CATENA_CONCATENATE(result_, __COUNTER__), target, expression)
