#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/clock.h"
#include "wire/server.pb.h"

namespace catena {

// A gateway starts the request of a tenant's client only if it arrived at most this long after the
// gateway sent a query whose answer had every revocation: to the config leader, or to the chain.
inline constexpr Duration kCredentialLeaseDuration = 2s;
// See GatewayUpdate.is_leadership_outdated.
inline constexpr Duration kMaxLeadershipAge = 500ms;

// The latest revocations of tenants' credentials, by revision.
class RevocationLog {
 public:
  using Revocations = google::protobuf::RepeatedPtrField<proto::Revocation>;

  void add_revocation(std::uint64_t revision, const std::string& identity);
  void add_revocations(const Revocations& revocations);
  // Appends the entries above `revision` to `output`, oldest first.
  void copy_after(std::uint64_t revision, Revocations& output) const;
  // Returns false if an entry above `revision` may have been dropped.
  [[nodiscard]] bool is_complete_after(std::uint64_t revision) const;
  // Returns 0 if the log is empty.
  [[nodiscard]] std::uint64_t get_highest_revision() const;

 private:
  std::map<std::uint64_t, std::string> identities_;
};

}  // namespace catena
