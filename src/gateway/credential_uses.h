#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "gateway/client_table.h"
#include "wire/guest_report.pb.h"

namespace catena {

// Fills GuestReport.credential_uses.
class CredentialUseCounter {
 public:
  explicit CredentialUseCounter(proto::GuestReport& report) : report_(report) {}

  // Counts clients instead of connections, because an idle QEMU reconnects only with its next
  // request.
  void add_clients(VolumeId volume, ClientTable& clients) {
    for (const ClientSession& session : clients.get_sessions()) {
      if (session.record.state() == proto::ClientRecord::ATTACHED) {
        add_client(volume, session.record.identity().credential());
      }
    }
  }

  // `identity` is empty for a client without a credential.
  void add_client(VolumeId volume, const std::string& identity) {
    if (identity.empty()) {
      return;
    }
    proto::CredentialUse*& use = uses_[identity];
    if (use == nullptr) {
      use = report_.add_credential_uses();
      use->set_identity(identity);
    }
    use->set_client_count(use->client_count() + 1);
    if (use->volume_ids_size() < kMaxVolumeCount) {
      use->add_volume_ids(volume);
    }
  }

 private:
  static constexpr int kMaxVolumeCount = 10;

  proto::GuestReport& report_;
  absl::flat_hash_map<std::string, proto::CredentialUse*> uses_;
};

}  // namespace catena
