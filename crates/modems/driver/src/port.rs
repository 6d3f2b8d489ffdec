//! Opens the serial port, socket or SPI board that a modem is on.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_modem::Fault;
use harbor_region::{Channel, ModemKind, Port, Wiring};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::fs::{Mode, OFlags};
use rustix::termios::{self, ControlModes, InputModes, OptionalActions};
use socket2::{SockRef, TcpKeepalive};

use crate::serial_names::SerialNames;
use crate::{Device, over_stream};

/// A modem that takes neither a connection nor bytes within this time has hung.
const PORT_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Opened {
    pub device: Box<dyn Device>,
    /// It is readable when the device has something to say.
    pub fd: OwnedFd,
}

pub(crate) fn open(
    now: Instant,
    channel: &Channel,
    port: &Port,
    names: &mut SerialNames,
    probation: Duration,
) -> Result<Opened, Fault> {
    let (seed, is_chip) = (getrandom::u64()?, channel.radio.kind() == ModemKind::Sx1262);
    let fd = match port {
        Port::Serial { .. } if is_chip => {
            return Err("an SX1262 is on a `hat` or `spi`, not a serial port".into());
        }
        Port::Hat(_) | Port::Spi(_) if !is_chip => return Err("the channel's modem is not \"sx1262\"".into()),
        Port::Tcp(address) => connect(address, probation).map_err(|error| format!("{address}: {error}"))?,
        Port::Serial { device, baud } => names
            .open(device.as_ref(), |path| open_serial(path, *baud))
            .map_err(|error| format!("{device}: {error}"))?,
        Port::Hat(name) => return open_board(now, channel, &wiring_of_hat(name)?, seed),
        Port::Spi(wiring) => return open_board(now, channel, wiring, seed),
    };
    Ok(Opened { fd: fd.try_clone()?, device: over_stream(now, channel, Patient(fd.into()), seed)? })
}

/// Unless its name gives a GPIO chip, a HAT is on that of the Pi's header, whose number depends on the kernel.
fn wiring_of_hat(name: &str) -> Result<Wiring, String> {
    let wiring = Wiring::of_hat(name)?;
    #[cfg(target_os = "linux")]
    if let Some(gpio) = harbor_sx1262::LinuxBoard::header_chip().filter(|_| !name.contains('@')) {
        return Ok(Wiring { gpio, ..wiring });
    }
    Ok(wiring)
}

#[cfg(target_os = "linux")]
fn open_board(now: Instant, channel: &Channel, wiring: &Wiring, seed: u64) -> Result<Opened, Fault> {
    let board = harbor_sx1262::LinuxBoard::open(wiring)?;
    let fd = board.as_fd().try_clone_to_owned()?;
    Ok(Opened { fd, device: Box::new(harbor_sx1262::Sx1262::new(now, board, channel, wiring, seed)?) })
}

#[cfg(not(target_os = "linux"))]
fn open_board(_: Instant, _: &Channel, _: &Wiring, _: u64) -> Result<Opened, Fault> {
    Err("an SX1262 on SPI needs Linux".into())
}

/// A serial server with no device takes the connection and hangs up. A frame that it was given would count as sent, so
/// the connection must first outlast its `probation`.
fn connect(address: &str, probation: Duration) -> io::Result<OwnedFd> {
    let mut stream = Err(io::Error::other("the name has no address"));
    for address in address.to_socket_addrs()? {
        stream = stream.or_else(|_| TcpStream::connect_timeout(&address, PORT_TIMEOUT));
    }
    let stream = stream?;
    stream.set_nodelay(true)?;
    stream.set_nonblocking(true)?;
    let keepalive = TcpKeepalive::new().with_time(PORT_TIMEOUT).with_interval(PORT_TIMEOUT).with_retries(2);
    SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
    if !probation.is_zero() {
        std::thread::sleep(probation);
        match io::copy(&mut &stream, &mut io::sink()) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            _ => return Err(io::Error::other("it hangs up, as a serial server does that has no modem")),
        }
    }
    Ok(stream.into())
}

/// Eight data bits, no parity, one stop bit and no flow control. Closing it drops DTR, which
/// restarts many boards.
pub fn open_serial(device: &Path, baud: u32) -> io::Result<OwnedFd> {
    let flags = OFlags::RDWR | OFlags::NOCTTY | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(device, flags, Mode::empty())?);
    file.try_lock().map_err(|_| io::Error::other("another program is using it"))?;
    let mut settings = termios::tcgetattr(&file)?;
    settings.make_raw();
    settings.set_speed(baud)?;
    settings.input_modes -= InputModes::IXOFF | InputModes::IXANY;
    settings.control_modes -= ControlModes::CSTOPB | ControlModes::CRTSCTS;
    settings.control_modes |= ControlModes::CLOCAL | ControlModes::CREAD | ControlModes::HUPCL;
    termios::tcsetattr(&file, OptionalActions::Now, &settings)?;
    Ok(file.into())
}

/// Sleeps until some of these are ready, or the time is up.
pub(crate) fn wait(fds: &mut [PollFd], timeout: Option<Duration>) -> io::Result<usize> {
    let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
    Ok(rustix::io::retry_on_intr(|| rustix::event::poll(fds, timeout.as_ref()))?)
}

/// A port whose reads and writes block, but not for ever.
struct Patient(File);

impl Patient {
    fn await_ready(&self, flags: PollFlags) -> io::Result<()> {
        match wait(&mut [PollFd::from_borrowed_fd(self.0.as_fd(), flags)], Some(PORT_TIMEOUT))? {
            0 => Err(io::Error::new(ErrorKind::TimedOut, "the modem has hung")),
            _ => Ok(()),
        }
    }
}

impl Read for Patient {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.await_ready(PollFlags::IN)?;
        self.0.read(buffer)
    }
}

impl Write for Patient {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.await_ready(PollFlags::OUT)?;
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
