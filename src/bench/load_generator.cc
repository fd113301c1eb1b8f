#include "bench/load_generator.h"

#include <algorithm>
#include <latch>
#include <map>
#include <set>
#include <thread>

#include "base/assign_or_return.h"
#include "bench/worker.h"

namespace catena::bench {

struct WorkerThread {
  WorkerThread(std::unique_ptr<UringLoop> created_loop, const LoadGeneratorOptions& options)
      : loop(std::move(created_loop)),
        worker(std::make_unique<Worker>(*loop, options.working_set_size, options.timeout)),
        thread([this] {
          loop->run();
          worker.reset();
        }) {}
  WorkerThread(const WorkerThread&) = delete;
  WorkerThread& operator=(const WorkerThread&) = delete;
  ~WorkerThread() { loop->stop(); }

  std::unique_ptr<UringLoop> loop;
  std::unique_ptr<Worker> worker;
  std::jthread thread;
};

namespace {

Status check_options(const LoadGeneratorOptions& options) {
  if (options.volumes.empty() || options.thread_count == 0) {
    return make_error(ErrorCode::kInvalidArgument, "{} volumes and {} threads: expected at least 1",
                      options.volumes.size(), options.thread_count);
  }
  if (options.working_set_size != 0 && options.working_set_size < kBlockSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid working set size {}: expected at least {}", options.working_set_size,
                      kBlockSize);
  }
  std::set<std::string_view> names;
  for (const VolumeTarget& target : options.volumes) {
    if (!names.insert(target.name).second) {
      return make_error(ErrorCode::kInvalidArgument, "volume '{}' is listed twice", target.name);
    }
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<LoadGenerator>> LoadGenerator::connect(const LoadGeneratorOptions& options) {
  CATENA_RETURN_IF_ERROR(check_options(options));
  std::map<std::string, ServerAddress> addresses;
  for (const VolumeTarget& target : options.volumes) {
    if (!addresses.contains(target.server_uri)) {
      CATENA_ASSIGN_OR_RETURN(addresses[target.server_uri], parse_server_uri(target.server_uri));
    }
  }

  std::unique_ptr<LoadGenerator> generator(new LoadGenerator(options.volumes.size()));
  auto& threads = generator->threads_;
  while (threads.size() < std::min<std::size_t>(options.thread_count, options.volumes.size())) {
    CATENA_ASSIGN_OR_RETURN(auto loop, UringLoop::create(options.max_poll_duration));
    threads.push_back(std::make_unique<WorkerThread>(std::move(loop), options));
  }
  generator->visit_workers([&](Worker& worker, std::size_t thread_index) {
    for (std::size_t index = thread_index; index < options.volumes.size();
         index += threads.size()) {
      const VolumeTarget& target = options.volumes[index];
      worker.add_volume(addresses.at(target.server_uri), target, index);
    }
  });
  generator->run_step(&Worker::open_volumes);
  if (const Failures failures = generator->collect_reports().failures; failures.has_any()) {
    return make_error(ErrorCode::kUnavailable, "{}", failures.messages.front());
  }
  return generator;
}

LoadGenerator::LoadGenerator(std::size_t volume_count) : volume_count_(volume_count) {}

LoadGenerator::~LoadGenerator() { run_step(&Worker::close_volumes); }

Failures LoadGenerator::prefill() {
  run_step(&Worker::prefill);
  return collect_reports().failures;
}

Failures LoadGenerator::age() {
  run_step(&Worker::age);
  return collect_reports().failures;
}

Status LoadGenerator::start_load(const Workload& workload, TimePoint origin) {
  CATENA_RETURN_IF_ERROR(check_workload(workload));
  double total_weight = 0;
  for (std::size_t index = 0; index < volume_count_; ++index) {
    total_weight += Worker::get_volume_weight(workload, index);
  }
  visit_workers([&](Worker& worker, std::size_t /*thread_index*/) {
    worker.start_load(workload, total_weight, origin);
  });
  return {};
}

Report LoadGenerator::stop_load() {
  run_step(&Worker::stop_load);
  return collect_reports();
}

Failures LoadGenerator::read_back() {
  run_step(&Worker::read_back);
  return collect_reports().failures;
}

void LoadGenerator::set_labels(const std::vector<VolumeLabel>& labels) {
  visit_workers([&](Worker& worker, std::size_t /*thread_index*/) { worker.set_labels(labels); });
}

std::vector<VolumeState> LoadGenerator::get_states() {
  std::vector<VolumeState> states(volume_count_);
  visit_workers([&](Worker& worker, std::size_t /*thread_index*/) { worker.get_states(states); });
  return states;
}

void LoadGenerator::run_step(Step step) {
  std::latch latch(static_cast<std::ptrdiff_t>(threads_.size()));
  visit_workers([&](Worker& worker, std::size_t /*thread_index*/) {
    (worker.*step)([&latch] { latch.count_down(); });
  });
  latch.wait();
}

void LoadGenerator::visit_workers(const Visitor& visitor) {
  std::latch latch(static_cast<std::ptrdiff_t>(threads_.size()));
  for (std::size_t index = 0; index < threads_.size(); ++index) {
    threads_[index]->loop->post([&, index] {
      visitor(*threads_[index]->worker, index);
      latch.count_down();
    });
  }
  latch.wait();
}

Report LoadGenerator::collect_reports() {
  std::vector<Report> reports(threads_.size());
  visit_workers([&](Worker& worker, std::size_t thread_index) {
    reports[thread_index] = worker.take_report();
  });
  Report total;
  for (const Report& report : reports) {
    total.merge(report);
  }
  for (std::size_t index = 0; index < total.volumes.size(); ++index) {
    total.volumes[index] = reports[index % reports.size()].volumes[index / reports.size()];
  }
  return total;
}

}  // namespace catena::bench
