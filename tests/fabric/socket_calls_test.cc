#include "core/fabric/transport/tcp/socket_calls.h"

#include <gtest/gtest.h>

#include <boost/asio/write.hpp>

#include "support/wait_until.h"

namespace rackpool::tcp {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

TEST(SocketCallsTest, SilenceCountsFromTheArrivalOfUnreadData) {
  asio::io_context context;
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  asio::ip::tcp::socket sender(context);
  sender.connect(acceptor.local_endpoint());
  asio::ip::tcp::socket receiver = acceptor.accept();
  const auto measure_silence = [&] { return measure_min_silence(receiver.native_handle()); };
  ASSERT_TRUE(wait_until([&] { return measure_silence() > 100ms; }));

  const auto send_time = Clock::now();
  char byte = 0;
  asio::write(sender, asio::buffer(&byte, 1));
  sender.close();
  receiver.wait(asio::socket_base::wait_read);
  ASSERT_TRUE(wait_until([&] { return measure_silence() > 100ms; }));
  receiver.receive(asio::buffer(&byte, 1));
  const Duration silence = measure_silence();
  EXPECT_GT(silence, 100ms);
  EXPECT_LE(silence, Clock::now() - send_time);
}

}  // namespace
}  // namespace rackpool::tcp
