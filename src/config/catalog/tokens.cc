#include "config/catalog/tokens.h"

#include "config/catalog/catalog.h"

namespace catena::config {

const admin::TokenInfo* find_token(const TokenRecords& tokens, const std::string& sha256) {
  const auto entry = tokens.find(sha256);
  return entry == tokens.end() || entry->second.is_revoked() ? nullptr : &entry->second.info();
}

std::string get_tenant_scope(const MetadataState& committed, const admin::Request& request) {
  const auto entry = committed.get_tokens().find(request.token_sha256());
  return entry == committed.get_tokens().end() ? "" : entry->second.info().tenant();
}

void Catalog::write_token(const std::string& sha256, const proto::TokenRecord& record) {
  committer_.write(std::string(kTokenPrefix) + sha256, tokens_[sha256] = record);
}

void Catalog::revoke_tokens(absl::FunctionRef<bool(const admin::TokenInfo&)> is_selected) {
  for (auto& [sha256, record] : tokens_) {
    if (!record.is_revoked() && is_selected(record.info())) {
      record.set_is_revoked(true);
      write_token(sha256, record);
    }
  }
}

}  // namespace catena::config
