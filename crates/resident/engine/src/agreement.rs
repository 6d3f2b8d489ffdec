//! Up to 0.4.0, an app told a contact that its resident had agreed to private texts with a walk-up identity. Such a
//! message may still be on its way. Its body is no UTF-8, so nobody can type one.

pub fn is_agreement(body: &[u8]) -> bool {
    matches!(body, [0xFF, 1 | 2])
}
