#include "config/api/request_target.h"

namespace catena::config {

std::optional<RequestTarget> find_request_target(const admin::Request& request) {
  switch (request.operation_case()) {
    case admin::Request::kDeleteVolume:
      return {{.name = request.delete_volume().name(), .count = request.delete_volume().count()}};
    case admin::Request::kUpdateVolume:
      return {{.name = request.update_volume().name()}};
    case admin::Request::kRenameVolume:
      return {{.name = request.rename_volume().name()}};
    case admin::Request::kAttachVolume:
      return {{.name = request.attach_volume().name()}};
    case admin::Request::kHandOverVolume:
      return {{.name = request.hand_over_volume().name()}};
    case admin::Request::kCreateNvmeExport:
      return {{.name = request.create_nvme_export().name()}};
    case admin::Request::kDeleteNvmeExport:
      return {{.name = request.delete_nvme_export().name()}};
    case admin::Request::kConfirmWitness:
      return {{.name = request.confirm_witness().name()}};
    case admin::Request::kSalvageVolume:
      return {{.name = request.salvage_volume().name()}};
    case admin::Request::kCreateSnapshot:
      return {{.name = request.create_snapshot().name()}};
    case admin::Request::kDeleteSnapshot:
      return {{.name = request.delete_snapshot().name()}};
    case admin::Request::kRevertSnapshot:
      return {{.name = request.revert_snapshot().name()}};
    case admin::Request::kCloneVolume:
      return {{.name = request.clone_volume().name()}};
    case admin::Request::kFlattenVolume:
      return {{.name = request.flatten_volume().name()}};
    case admin::Request::kSetTenant:
      return {{.is_tenant = true, .name = request.set_tenant().name()}};
    case admin::Request::kDeleteTenant:
      return {{.is_tenant = true, .name = request.delete_tenant().name()}};
    case admin::Request::kAddCredential:
      return {{.is_tenant = true, .name = request.add_credential().tenant()}};
    default:
      return std::nullopt;
  }
}

}  // namespace catena::config
