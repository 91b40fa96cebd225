package dev.convoy.system.upgrade;

class RollingUpgradeTest extends RollingUpgrade {
  @Override
  Release getRelease() {
    return Release.LAST;
  }
}
