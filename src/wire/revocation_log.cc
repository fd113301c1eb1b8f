#include "wire/revocation_log.h"

namespace catena {
namespace {

constexpr std::size_t kMaxRevocationCount = 1024;

}  // namespace

void RevocationLog::add_revocation(std::uint64_t revision, const std::string& identity) {
  identities_[revision] = identity;
  if (identities_.size() > kMaxRevocationCount + 1) {  // The extra entry reveals an overflow.
    identities_.erase(identities_.begin());
  }
}

void RevocationLog::add_revocations(const Revocations& revocations) {
  for (const proto::Revocation& revocation : revocations) {
    add_revocation(revocation.revision(), revocation.identity());
  }
}

void RevocationLog::copy_after(std::uint64_t revision, Revocations& output) const {
  for (auto entry = identities_.upper_bound(revision); entry != identities_.end(); ++entry) {
    proto::Revocation& revocation = *output.Add();
    revocation.set_revision(entry->first);
    revocation.set_identity(entry->second);
  }
}

bool RevocationLog::is_complete_after(std::uint64_t revision) const {
  return identities_.size() <= kMaxRevocationCount || identities_.begin()->first <= revision;
}

std::uint64_t RevocationLog::get_highest_revision() const {
  return identities_.empty() ? 0 : identities_.rbegin()->first;
}

}  // namespace catena
