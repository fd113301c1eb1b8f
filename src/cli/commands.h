#pragma once

#include <CLI/CLI.hpp>

namespace catena {

void add_role_commands(CLI::App& program);        // storage, gateway, config, etcd
void add_deployment_commands(CLI::App& program);  // init, server add, tenant certificate
void add_process_commands(CLI::App& program);     // dev, host
void add_image_commands(CLI::App& program);       // volume import and export, snapshot export
void add_qemu_command(CLI::App& program);         // volume qemu-args
void add_nvme_commands(CLI::App& program);
void add_fsck_command(CLI::App& program);

}  // namespace catena
