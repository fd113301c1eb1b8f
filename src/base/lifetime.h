#pragma once

#include <memory>
#include <utility>

namespace catena {

// A member that lets its owner register callbacks which may outlive it.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  // Returns a callback that runs `function` unless this object was destroyed or reset before.
  template <typename Function>
  auto guard(Function function) {
    return [token = std::weak_ptr(token_),
            function = std::move(function)](auto&&... arguments) mutable {
      if (!token.expired()) {
        function(std::forward<decltype(arguments)>(arguments)...);
      }
    };
  }

  void reset() { token_ = std::make_shared<bool>(); }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace catena
